#pragma once

#include <optional>
#include <string>

#include "cli/command_line.h"
#include "cli/maintenance_job.h"
#include "cli/migration/bases.h"

namespace fieldlock::cli {

void add_data_directory_commands(CommandLine& command_line);
void add_data_directory_option(const Command& command, std::optional<std::string>& path,
                               const std::string& description);

/// Makes `path` the content store of a local cluster that has none, and first freezes it if it is the
/// cluster's data directory. For a cluster with another directory as its store, it prints a warning.
void adopt_data_directory(const std::string& path, const Invocation& invocation);
/// Finds the files whose bases `path` lacks.
[[nodiscard]] ContentReport check_data_directory(const std::string& path, const JobArguments& arguments,
                                                 const Invocation& invocation);

}  // namespace fieldlock::cli
