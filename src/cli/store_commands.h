#pragma once

#include "cli/command_line.h"

namespace fieldlock::cli {

/// Adds `backups` and `store`.
void add_store_commands(CommandLine& command_line);

}  // namespace fieldlock::cli
