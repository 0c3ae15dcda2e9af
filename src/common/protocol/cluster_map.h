#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"
#include "common/protocol/membership.h"
#include "common/protocol/version.h"

namespace fieldlock {

inline constexpr std::size_t max_client_frame_bytes = std::size_t{8} << 20U;
inline constexpr std::size_t max_server_frame_bytes = std::size_t{64} << 20U;
inline constexpr std::uint32_t max_small_cluster_server_count = 32;

/// The settings that all servers of a cluster share.
struct ClusterMap {
  std::uint32_t server_count = 1;  ///< The number of server ids, with those of removed servers.
  std::uint32_t shard_count = 4;   ///< Never changes.
  std::uint32_t failure_tolerance = 0;
  Duration lease_duration = 1500ms;
  std::uint64_t name_hash_seed = 0;  ///< Random, chosen when the cluster is created.
  /// Without servers, it stands for version 0 of `server_count` servers in no racks. Set by set_membership.
  Membership membership;

  [[nodiscard]] Membership get_membership() const;
  [[nodiscard]] const ClusterVersions& get_versions() const { return membership.versions.value; }
  /// Also updates server_count and failure_tolerance.
  void set_membership(Membership new_membership);
  /// Returns the Raft group, after those of the shards, that commits the versions of the membership.
  [[nodiscard]] ShardId get_membership_group() const { return static_cast<ShardId>(shard_count); }

  /// Returns whether `server` is among those that should lead shards and serve clients.
  [[nodiscard]] bool is_active(ServerId server) const;
  [[nodiscard]] std::uint32_t get_active_server_count() const;
  /// Returns whether most pairs of servers exchange few frames, so that background messages must be sparing.
  [[nodiscard]] bool is_large() const { return get_active_server_count() > max_small_cluster_server_count; }
  /// Returns how long a renewal of a server lease, and its reply, may wait for a frame with other messages.
  [[nodiscard]] Duration get_renewal_deferral() const {
    return is_large() ? lease_duration / 30 : Duration{};
  }
  /// Returns the servers that hold or are receiving shards. No other server has a server lease.
  [[nodiscard]] std::vector<ServerId> get_members() const;
  /// Returns whether an authority may lease cached values to `server`. A departing server gets no lease, so
  /// that no write waits for it once it is stopped.
  [[nodiscard]] bool may_renew_server_lease(ServerId server) const;

  [[nodiscard]] ServerId get_preferred_leader(ShardId shard) const;
  /// Returns a shard whose preferred leader is `distance` servers after that of `shard`.
  [[nodiscard]] ShardId get_shard_after(ShardId shard, std::uint32_t distance) const;
  /// Returns the 2 * failure_tolerance + 1 voters of `shard` in order of preference as its leader. The order
  /// after the first is pseudo-random, so that the load of failed servers spreads over the others.
  [[nodiscard]] std::vector<ServerId> get_voters(ShardId shard) const;
  /// Returns the previous voters of `shard` in the joint phase, and otherwise nothing.
  [[nodiscard]] std::vector<ServerId> get_outgoing_voters(ShardId shard) const;
  /// Returns the future voters of `shard` in the learning phase, and otherwise nothing.
  [[nodiscard]] std::vector<ServerId> get_target_voters(ShardId shard) const;
  /// Returns the future voters of `shard` that do not vote yet.
  [[nodiscard]] std::vector<ServerId> get_learners(ShardId shard) const;
  bool operator==(const ClusterMap&) const = default;
};

/// Returns the hash that selects the fragment of `name` and orders listings. It has 48 bits.
std::uint64_t hash_name(std::uint64_t name_hash_seed, InodeId directory, std::string_view name);
inline constexpr unsigned name_hash_bit_count = 48;
inline constexpr std::uint64_t name_hash_end = std::uint64_t{1} << name_hash_bit_count;

}  // namespace fieldlock
