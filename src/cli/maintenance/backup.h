#pragma once

#include "cli/maintenance/backup_file.h"
#include "cli/maintenance/maintenance_session.h"

namespace fieldlock {

struct BackupReport {
  BackupSummary summary;
  Duration longest_pause{};
};

/// Writes the tree at one cut, which holds every change that was acknowledged before this call.
Task<OrError<BackupReport>> back_up_cluster(MaintenanceSession& session, std::ostream& output);

}  // namespace fieldlock
