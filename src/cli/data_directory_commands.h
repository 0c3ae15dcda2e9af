#pragma once

#include <optional>
#include <string>

#include "cli/command_line.h"
#include "cli/contents/content_check.h"
#include "cli/maintenance_job.h"

namespace fieldlock::cli {

void add_data_directory_commands(CommandLine& command_line);
void add_data_directory_option(const Command& command, std::optional<std::string>& path,
                               const std::string& description);

/// Runs DataDirectory::attach.
[[nodiscard]] mount::DataDirectory attach_data_directory(const Cluster& cluster, const std::string& path,
                                                         const Invocation& invocation);
/// `path` must be bound to the cluster.
[[nodiscard]] ContentReport check_data_directory(const std::string& path, QuarantinePolicy policy,
                                                 const JobArguments& arguments, const Invocation& invocation);

}  // namespace fieldlock::cli
