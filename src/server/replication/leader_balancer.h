#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "common/base/task.h"
#include "server/replication/checkpointer.h"
#include "server/replication/peer_directory.h"

namespace fieldlock {

/// Moves a hot shard away from a shard loop that is much slower than those of the other hot leaders, because
/// the slowest part of a directory sets its rate. The target first warms its caches, and then keeps the shard
/// until the load ends.
///
/// A server without shard loops takes no part. There the backlog of a transfer delays Raft and the sessions,
/// which loses more than the transfer gains.
class LeaderBalancer {
 public:
  LeaderBalancer(ReplicaEnvironment& environment, const ShardReplicas& replicas, const PeerDirectory& peers,
                 Checkpointer& checkpointer, Store& store);

  /// Called once in each heartbeat interval.
  void tick();
  void handle_request(ServerId server, ShardReplica& replica, const WarmUpRequest& request);
  void handle_reply(ServerId server, const WarmUpReply& reply);
  /// Returns whether `shard` stays here, although its preferred leader could lead it.
  [[nodiscard]] bool is_pinned(ShardId shard) const { return pins_.contains(shard); }

 private:
  /// A move from this server, whose target is warming up.
  struct Move {
    ShardReplica* replica = nullptr;
    ServerId target{};
    WarmUpRequest request;
    TimePoint deadline;
  };

  /// A move to this server.
  struct WarmUp {
    WarmUpRequest request;
    TimePoint expiry;  ///< Until then, other shards are refused.
  };

  struct Pin {
    std::uint8_t move_count = 0;
    TimePoint expiry;
  };

  [[nodiscard]] TimePoint get_time() const { return environment_.context.scheduler.get_time(); }
  [[nodiscard]] Duration get_mean_delay(ServerId server) const {
    return mean_delays_[std::to_underlying(server)];
  }
  [[nodiscard]] std::uint8_t get_move_count(ShardId shard) const;
  /// Returns the delay from which a shard loop of this server is too slow, if there are other hot leaders.
  [[nodiscard]] std::optional<Duration> find_delay_threshold() const;
  /// Returns the movable shard with the most recent changes among those on slow loops, or null.
  [[nodiscard]] ShardReplica* find_overloaded_replica() const;
  [[nodiscard]] std::optional<ServerId> find_target(const ShardReplica& replica) const;
  void update_pins();
  void update_move();
  Task<> warm_caches(ShardReplica& replica);

  ReplicaEnvironment& environment_;
  const LeaderBalanceOptions& options_;
  const ShardReplicas& replicas_;
  const PeerDirectory& peers_;
  Checkpointer& checkpointer_;
  Store& store_;
  ServerId self_;
  std::vector<Duration> mean_delays_;  ///< Of the slowest loop, by ServerId.
  Duration overload_duration_{};       ///< Grows in each tick with a slow loop, and shrinks in the others.
  std::optional<Move> move_;
  std::optional<ServerId> previous_target_;
  std::optional<WarmUp> warm_up_;
  std::map<ShardId, Pin> pins_;
  TaskScope warm_up_task_;
};

}  // namespace fieldlock
