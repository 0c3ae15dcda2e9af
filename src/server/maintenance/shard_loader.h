#pragma once

#include <map>

#include "common/base/future.h"
#include "server/maintenance/maintenance_environment.h"

namespace fieldlock {

/// The server's side of a restore. While a shard holds a restore marker it has no serving authority, so
/// batches can go straight into its log, and nobody sees or caches a partial tree.
class ShardLoader {
 public:
  explicit ShardLoader(const MaintenanceEnvironment& environment) : environment_(environment) {}

  Task<MaintenanceResult> handle(BeginRestoreRequest request);
  Task<MaintenanceResult> handle(LoadRowsRequest request);
  Task<MaintenanceResult> handle(FinishRestoreRequest request);

 private:
  /// A term in which this server leads a shard without an authority.
  struct Load {
    Term term{};
    TimePoint start_time;
    bool is_finishing = false;
  };

  Load& start_load(const ShardReplica& replica);
  /// Returns null unless this server leads `shard`, and knows that it holds a marker.
  Load* find_load(ShardId shard);
  [[nodiscard]] ShardReplica* find_leader(ShardId shard, Term term) const;
  /// Returns false if `term` ends first, or if `is_final` is false and the load starts to finish.
  Task<bool> commit_batch(ShardId shard, Term term, SharedBytes batch, bool is_final = false);
  Task<> finish_load(ShardId shard, Load load);

  const MaintenanceEnvironment& environment_;
  std::map<ShardId, Load> loads_;
  TaskScope tasks_;
};

}  // namespace fieldlock
