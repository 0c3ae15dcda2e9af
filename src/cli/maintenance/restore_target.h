#pragma once

#include <map>

#include "cli/maintenance/cut.h"
#include "cli/maintenance/row_translator.h"

namespace fieldlock {

/// The cluster that a restore fills. The root's shard gets its marker first and loses it last, so no path
/// resolves until the tree is whole. Every step can be repeated after an interruption.
class RestoreTarget {
 public:
  RestoreTarget(MaintenanceSession& session, std::uint64_t backup_id)
      : session_(session), backup_id_(backup_id) {}

  /// Receives the cluster's epoch, once the cluster is known to be empty or to hold this restore.
  using Admission = std::function<Task<OrError<>>(NamespaceEpoch epoch)>;

  /// Stops the service of all shards. Changes nothing unless each is empty or has this backup's marker, and
  /// `admit` succeeds. With `admit`, the cluster keeps its epoch, so it must never have had a file or a
  /// backup.
  Task<OrError<>> begin_restore(Admission admit);
  /// Returns whether an earlier run has loaded all rows.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  Task<OrError<>> load_rows(ShardRows rows);
  /// Returns when all shards serve.
  Task<OrError<>> finish_restore();

 private:
  /// Sets `obstacle` if the attempt should be repeated.
  Task<OrError<>> attempt_begin(Cut& cut, const Admission& admit, std::string& obstacle);
  /// Returns the shards without a marker.
  Task<OrError<std::vector<ShardId>>> read_markers(Cut& cut);
  Task<OrError<>> call_leader(ShardId shard, MaintenanceRequest request, Duration timeout);
  Task<OrError<>> finish_shard(ShardId shard);

  MaintenanceSession& session_;
  std::uint64_t backup_id_;
  bool is_loaded_ = false;
  std::map<ShardId, ServerId> leaders_;  ///< Guesses.
};

}  // namespace fieldlock
