#pragma once

#include "cli/scan/scan_arguments.h"

namespace fieldlock::cli {

struct PurgeArguments : ScanArguments {
  bool is_dry_run = false;
  bool is_verbose = false;
  bool includes_open_files = false;
};

int run_purge(const PurgeArguments& arguments, const Invocation& invocation);

}  // namespace fieldlock::cli
