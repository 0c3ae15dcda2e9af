#pragma once

#include <filesystem>

#include "cli/maintenance_job.h"

namespace fieldlock::cli {

/// Adds a backup to `directory`. Then it releases and deletes all but the newest `kept_count` that it has
/// written there, and any that it was writing when it was killed. Returns the exit code.
int rotate_backups(const std::filesystem::path& directory, std::uint32_t kept_count,
                   const JobArguments& arguments, const Invocation& invocation);

}  // namespace fieldlock::cli
