#pragma once

#include "cli/scan/scan_arguments.h"

namespace fieldlock::cli {

/// With an admin certificate, the servers scan a cut. With any other, it lists the directories as that user.
int run_find(const ScanArguments& arguments, const Invocation& invocation);

}  // namespace fieldlock::cli
