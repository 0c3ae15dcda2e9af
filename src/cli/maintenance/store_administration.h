#pragma once

// The commands that manage a cluster's backups and objects in its content store.

#include <string>
#include <vector>

#include "cli/maintenance/backup_registry.h"
#include "cli/maintenance/scrub.h"

namespace fieldlock {

Task<OrError<StoreStatus>> read_store_status(MaintenanceSession& session);

/// Returns the backups of the cluster's epoch and of those that it has adopted.
Task<OrError<std::vector<BackupListing>>> list_owned_backups(MaintenanceSession& session);
Task<OrError<BackupListing>> release_owned_backup(MaintenanceSession& session, BackupId backup);
/// The caller asserts that `dependent` no longer exists.
Task<OrError<BackupListing>> forget_dependent(MaintenanceSession& session, BackupId backup,
                                              std::string dependent);

struct AdoptionReport {
  std::vector<BackupId> released_backups;
};

/// Lets the cluster delete the objects of `epoch`. That is the newest inherited epoch which it has not
/// adopted, one that it has, or its own after a move. The caller asserts that no other cluster with that
/// epoch will run again. It fails if one writes a heartbeat within adoption_silence.
Task<OrError<AdoptionReport>> adopt_epoch(MaintenanceSession& session, NamespaceEpoch epoch,
                                          bool may_release_later_backups);

/// Deletes the closed objects that have no row, in all epochs that the cluster owns.
Task<OrError<SweepPage>> sweep_store(MaintenanceSession& session);

/// Makes the servers read every object that the cluster or one of its backups needs, and adds the missing and
/// damaged ones to `report`.
Task<OrError<>> verify_objects(MaintenanceSession& session, ScrubReport& report);

}  // namespace fieldlock
