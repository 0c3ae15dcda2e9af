#pragma once

// A server runs the authorities of its shards on several loops. Shards are parallel if they have the same
// preferred leader, and run on different loops there.

#include <cstdint>
#include <vector>

#include "common/protocol/cluster_map.h"

namespace fieldlock {

/// Returns which of a server's `shard_loop_count` loops runs `shard`. The shards of each preferred leader
/// spread evenly over the loops, also on a server that takes them over.
[[nodiscard]] std::uint32_t get_shard_loop_index(const ClusterMap& cluster_map, ShardId shard,
                                                 std::uint32_t shard_loop_count);

/// Returns `shard`, followed by one parallel shard on each other loop that has any.
[[nodiscard]] std::vector<ShardId> list_parallel_shards(const ClusterMap& cluster_map, ShardId shard,
                                                        std::uint32_t shard_loop_count);

}  // namespace fieldlock
