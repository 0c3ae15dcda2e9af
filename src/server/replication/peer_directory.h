#pragma once

#include <optional>
#include <vector>

#include "server/mesh/server_context.h"
#include "server/replication/raft/raft_options.h"
#include "server/replication/replication_messages.h"

namespace fieldlock {

struct KnownLeader {
  ServerId server{};
  Term term{};
};

/// What the latest ServerStatus of other servers says.
class PeerDirectory {
 public:
  PeerDirectory(ServerContext context, const RaftTiming& timing, std::size_t group_count);

  /// Returns false if `status` names a shard that does not exist.
  [[nodiscard]] bool handle_status(ServerId server, const ServerStatus& status);

  [[nodiscard]] std::optional<KnownLeader> find_leader(ShardId shard) const;
  /// Returns whether another server leads `shard`, and reports it as settled in `membership_version`.
  [[nodiscard]] bool is_settled(ShardId shard, std::uint64_t membership_version) const;
  [[nodiscard]] bool is_heard(ServerId server) const;
  /// Returns whether messages pass in both directions.
  [[nodiscard]] bool is_connected(ServerId server) const;
  /// Returns whether `server` has been able to lead for a while, so that a flapping one gets no leadership.
  [[nodiscard]] bool can_lead(ServerId server) const;
  /// Returns ServerStatus::sync_duration of a connected server.
  [[nodiscard]] std::optional<Duration> find_sync_duration(ServerId server) const {
    return is_connected(server) ? get_peer(server).sync_duration : std::nullopt;
  }
  /// Returns whether the store of `server` has kept up with its commits for a while.
  [[nodiscard]] bool has_healthy_store(ServerId server) const;
  /// Returns DiskState::normal for a server that is not heard.
  [[nodiscard]] DiskState get_disk_state(ServerId server) const;
  [[nodiscard]] bool has_deferred_damage(ServerId server) const {
    return get_peer(server).has_deferred_damage;
  }

 private:
  struct PeerState {
    TimePoint status_time = TimePoint::min();
    TimePoint can_lead_since = TimePoint::max();
    TimePoint store_lag_time = TimePoint::min();  ///< Of the latest status with a lagging store.
    bool hears_self = false;
    bool has_deferred_damage = false;
    DiskState disk_state = DiskState::normal;
    std::optional<Duration> sync_duration;
    std::vector<LedShard> led_shards;
    std::uint64_t membership_version = 0;
  };

  [[nodiscard]] const PeerState& get_peer(ServerId server) const {
    return peers_.at(std::to_underlying(server));
  }

  Scheduler& scheduler_;
  RaftTiming timing_;
  std::vector<PeerState> peers_;
  std::vector<std::optional<KnownLeader>> leaders_;  ///< By group.
};

}  // namespace fieldlock
