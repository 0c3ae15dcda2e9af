#pragma once

#include "cli/maintenance/backup_file.h"
#include "cli/maintenance/maintenance_session.h"

namespace fieldlock {

struct RestoreReport {
  bool has_same_inode_numbers = false;
  /// Otherwise most names of a directory with several fragments are on another shard than their inodes.
  bool has_same_name_hash_seed = false;
  bool may_have_data_directory = false;
  std::optional<NamespaceEpoch> source_epoch;  ///< Present if the cluster shares the objects of that epoch.
};

/// Loads `backup` into an empty cluster, or continues an interrupted restore of the same backup. A cluster
/// with fewer shards than the backup needs `may_renumber_inodes`.
Task<OrError<RestoreReport>> restore_cluster(MaintenanceSession& session, BackupReader& backup,
                                             bool may_renumber_inodes);

/// Returns whether `backup` has pinned its contents. Fails if it has, and the cluster's store does not keep
/// them.
Task<OrError<bool>> check_pinned_contents(MaintenanceSession& session, BackupReader& backup);

}  // namespace fieldlock
