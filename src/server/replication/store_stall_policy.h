#pragma once

#include <set>

#include "server/replication/checkpointer.h"
#include "server/replication/peer_directory.h"
#include "server/replication/status_peers.h"

namespace fieldlock {

/// Decides whether a server whose store is stalled transfers its leaderships. A transfer helps only if the
/// target's store is healthy. When most stores are slow, it would load the first few that recover.
class StoreStallPolicy {
 public:
  StoreStallPolicy(ServerContext context, const Checkpointer& checkpointer, const PeerDirectory& peers,
                   const StatusPeers& status_peers)
      : context_(context), checkpointer_(checkpointer), peers_(peers), status_peers_(status_peers) {}

  /// Called once in each heartbeat interval, before the other methods.
  void tick();

  /// Returns whether this store is stalled while most peers' stores are healthy. It stays true until this
  /// store no longer lags, so that leadership does not return to a server that is about to stall again.
  [[nodiscard]] bool is_outlier() const { return is_outlier_; }
  /// Returns whether a shard should move to `server` now, and counts the transfer if so.
  [[nodiscard]] bool try_reserve_transfer(ServerId server);

 private:
  [[nodiscard]] bool are_most_peers_healthy() const;

  ServerContext context_;
  const Checkpointer& checkpointer_;
  const PeerDirectory& peers_;
  const StatusPeers& status_peers_;
  bool is_outlier_ = false;
  bool is_transferring_ = false;
  TimePoint round_end_ = TimePoint::min();
  std::set<ServerId> round_targets_;
};

}  // namespace fieldlock
