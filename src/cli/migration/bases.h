#pragma once

// The files of a frozen data directory, which are the bases of a content store.

#include <filesystem>
#include <vector>

#include "cli/maintenance/cut.h"
#include "cli/maintenance/scrub.h"
#include "contents/markers/markers.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

struct ContentReport {
  std::uint64_t checked_file_count = 0;
  std::vector<ScrubProblem> problems;
};

/// Returns whether any inode needs a base.
Task<OrError<bool>> find_bases(MaintenanceSession& session);

/// Publishes the writes that dead mounts have left in `directory`, deletes their unfinished copies, and
/// writes the markers of the migration. No mount may run. It can be repeated, and returns the number of files
/// whose writes it has published.
Task<OrError<std::uint64_t>> prepare_bases(MaintenanceSession& session, Client& client,
                                           std::filesystem::path directory, NamespaceIdentity owner);

/// Finds the inodes whose bases are absent or too short, or newer than the backup that the cluster was
/// restored from. It changes nothing. With `is_new_epoch`, the directory has just been taken from another
/// epoch.
Task<OrError<ContentReport>> check_bases(MaintenanceSession& session, std::filesystem::path directory,
                                         bool is_new_epoch);

}  // namespace fieldlock::cli
