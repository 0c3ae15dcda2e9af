#pragma once

#include <optional>

#include "server/replication/peer_directory.h"
#include "server/replication/shard_replica.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Decides when a server restarts to repair the damage that a scrub or a backup has found. Those read all
/// replicas at once, so immediate restarts could stop a quorum.
class DamageRestartPolicy {
 public:
  DamageRestartPolicy(ServerContext context, const ShardReplicas& replicas, const PeerDirectory& peers,
                      Store& store)
      : context_(context), replicas_(replicas), peers_(peers), store_(store) {}

  /// Called once in each heartbeat interval, before the status is sent.
  void tick();

 private:
  /// Returns whether the group of `replica` keeps a quorum during the restart, or never could.
  [[nodiscard]] bool permits_restart(const ShardReplica& replica) const;

  ServerContext context_;
  const ShardReplicas& replicas_;
  const PeerDirectory& peers_;
  Store& store_;
  std::optional<TimePoint> announcement_time_;  ///< Of the first status with the damage.
  bool is_restarting_ = false;
};

}  // namespace fieldlock
