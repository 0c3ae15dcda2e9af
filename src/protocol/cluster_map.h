#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace fieldlock {

/// Version of the client and server messages. A connection with another version is refused.
inline constexpr std::uint32_t protocol_version = 1;
inline constexpr std::size_t max_client_frame_bytes = std::size_t{8} << 20U;
inline constexpr std::size_t max_server_frame_bytes = std::size_t{64} << 20U;

/// The settings that all servers of a cluster share.
struct ClusterMap {
  std::uint32_t server_count = 1;
  std::uint32_t shard_count = 4;  ///< A multiple of server_count.
  std::uint32_t failure_tolerance = 0;
  Duration lease_duration = 1500ms;
  std::uint64_t name_hash_seed = 0;  ///< Random, chosen when the cluster is created.

  [[nodiscard]] ServerId get_preferred_leader(ShardId shard) const;
  /// Returns the 2 * failure_tolerance + 1 voters of `shard` in order of preference as its leader. The shards
  /// of one preferred leader have different second choices, so that its load spreads when it fails.
  [[nodiscard]] std::vector<ServerId> get_voters(ShardId shard) const;
  bool operator==(const ClusterMap&) const = default;
};

/// Returns the hash that selects the fragment of `name` and orders listings. It has 48 bits.
std::uint64_t hash_name(std::uint64_t name_hash_seed, InodeId directory, std::string_view name);
inline constexpr unsigned name_hash_bit_count = 48;
inline constexpr std::uint64_t name_hash_end = std::uint64_t{1} << name_hash_bit_count;

}  // namespace fieldlock
