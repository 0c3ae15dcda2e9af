#include "server/namespace/parallel_shards.h"

#include <algorithm>
#include <utility>

namespace fieldlock {

std::uint32_t get_shard_loop_index(const ClusterMap& cluster_map, ShardId shard,
                                   std::uint32_t shard_loop_count) {
  // The remainder selects the preferred leader, so only the quotient differs between its shards.
  return std::to_underlying(shard) / cluster_map.get_active_server_count() % shard_loop_count;
}

std::vector<ShardId> list_parallel_shards(const ClusterMap& cluster_map, ShardId shard,
                                          std::uint32_t shard_loop_count) {
  const std::uint32_t server_count = cluster_map.get_active_server_count();
  const auto get_next_shard = [&](ShardId previous) {
    const std::uint32_t index = std::to_underlying(previous) + server_count;
    return static_cast<ShardId>(index < cluster_map.shard_count ? index : index % server_count);
  };
  const auto get_loop_index = [&](ShardId other) {
    return get_shard_loop_index(cluster_map, other, shard_loop_count);
  };
  std::vector<ShardId> shards{shard};
  for (ShardId next = get_next_shard(shard); next != shard && shards.size() < shard_loop_count;
       next = get_next_shard(next)) {
    if (std::ranges::count(shards, get_loop_index(next), get_loop_index) == 0) shards.push_back(next);
  }
  return shards;
}

}  // namespace fieldlock
