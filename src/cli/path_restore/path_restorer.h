#pragma once

#include "cli/maintenance/backup_file.h"
#include "cli/maintenance_job.h"

namespace fieldlock::cli {

/// What a restore does with a name that exists.
enum class ConflictPolicy : std::uint8_t { refuse, keep, overwrite };

struct PathRestoreOptions {
  Location source;       ///< In the backup.
  Location destination;  ///< Empty: the same.
  ConflictPolicy conflict_policy = ConflictPolicy::refuse;
};

/// Copies a file or a subtree of `backup` into the running cluster. Returns the exit code.
int restore_path(BackupReader& backup, const PathRestoreOptions& options, const JobArguments& arguments,
                 const Invocation& invocation);

}  // namespace fieldlock::cli
