#pragma once

#include "cli/maintenance/backup_file.h"
#include "cli/maintenance/maintenance_session.h"

namespace fieldlock {

struct BackupReport {
  BackupSummary summary;
  Duration longest_pause{};
  bool has_pinned_contents = false;
};

/// Writes the tree at one cut, which holds every change that was acknowledged before this call. With a
/// content store, it pins the contents under the id in the header.
Task<OrError<BackupReport>> back_up_cluster(MaintenanceSession& session, std::ostream& output);

}  // namespace fieldlock
