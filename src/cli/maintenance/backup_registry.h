#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/maintenance/remote_store.h"
#include "contents/markers/markers.h"

namespace fieldlock {

enum class BackupState : std::uint8_t {
  complete,
  incomplete,  ///< It still runs, was interrupted, or is partly released.
  unpinned,    ///< The store has its marker, but this cluster has no pin for it.
  migration,   ///< It is the migration_backup.
};

struct BackupListing {
  BackupDescription backup;  ///< Without pins, it has only its id and epoch.
  BackupState state = BackupState::incomplete;
  bool has_marker = false;
  std::vector<std::string> dependents;
};

/// The pins of a cluster's backups, and their markers in the content store. docs/design/collection.md gives
/// the reasons for the order of the steps, and models/backup_markers.pml checks it.
class BackupRegistry {
 public:
  explicit BackupRegistry(MaintenanceSession& session) : session_(session), store_(session) {}

  /// Finds the servers and reads the store's status. It precedes the other calls, except register_restore.
  Task<OrError<>> load_status();
  /// Also waits until the cluster is known to own its epoch, so that a copy changes no marker.
  Task<OrError<>> require_ownership();
  [[nodiscard]] const StoreStatus& get_status() const { return status_; }
  [[nodiscard]] MaintenanceSession& get_session() const { return session_; }
  [[nodiscard]] ObjectStore& get_store() { return store_; }
  /// Returns the cluster's epoch and those that it has adopted.
  [[nodiscard]] std::vector<NamespaceEpoch> list_owned_epochs() const;

  /// Precedes the backup's cut.
  Task<OrError<>> begin_backup(BackupId backup, std::int64_t time_ns);
  /// Follows the cut. It fails if the backup was released meanwhile.
  Task<OrError<>> end_backup(BackupId backup);

  /// Returns the backups of `epochs`, oldest first.
  Task<OrError<std::vector<BackupListing>>> list_backups(std::vector<NamespaceEpoch> epochs);
  /// Refuses a backup that has a dependent.
  Task<OrError<>> release_backup(BackupId backup, NamespaceEpoch epoch);
  Task<OrError<>> remove_dependent(BackupId backup, std::string dependent);

  /// Returns why the backup of `source` cannot be restored, or an empty string. An error is one of the store.
  Task<OrError<std::string>> find_restore_refusal(InheritedEpoch source);
  /// Makes `cluster` a dependent of the backups of `lineage`. Fails if the last one is released.
  Task<OrError<>> register_restore(NamespaceEpoch cluster, Lineage lineage);

 private:
  /// Visits the root's shard first, or last.
  Task<OrError<>> visit_shards(bool is_root_first, std::function<Task<OrError<>>(ShardId)> visit);
  Task<OrError<>> add_dependent(Lineage lineage, std::string dependent);
  Task<OrError<>> check_no_dependents(BackupId backup);
  /// Deletes the markers that remain of a backup without pins.
  /// Deletes the markers of the releases of `backup` that have not begun to erase pins, and stops those.
  Task<StoreResult<>> withdraw_releases(BackupId backup, NamespaceEpoch epoch);
  Task<OrError<>> delete_markers(BackupId backup, NamespaceEpoch epoch);

  MaintenanceSession& session_;
  RemoteStore store_;
  StoreStatus status_;
  std::map<ShardId, std::uint64_t> pin_begins_;  ///< Of the backup that this object has begun.
};

}  // namespace fieldlock
