#pragma once

// The files of a frozen data directory, which are the bases of a content store.

#include <filesystem>

#include "cli/contents/content_check.h"
#include "contents/markers/markers.h"

namespace fieldlock::cli {

/// Publishes the writes that dead mounts have left in `directory`, deletes their unfinished copies, and
/// writes the markers of the migration. No mount may run. It can be repeated, and returns the number of files
/// whose writes it has published.
Task<OrError<std::uint64_t>> prepare_bases(MaintenanceSession& session, Client& client,
                                           std::filesystem::path directory, BaseOwner owner);

/// Finds the inodes whose bases are absent or too short, or newer than the backup that the cluster was
/// restored from. It changes nothing.
Task<OrError<ContentReport>> check_bases(MaintenanceSession& session, std::filesystem::path directory);

}  // namespace fieldlock::cli
