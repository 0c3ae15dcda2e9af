#include "protocol/cluster_map.h"

#include <xxhash.h>

namespace fieldlock {

ServerId ClusterMap::get_preferred_leader(ShardId shard) const {
  return static_cast<ServerId>(std::to_underlying(shard) % server_count);
}

std::vector<ServerId> ClusterMap::get_voters(ShardId shard) const {
  std::vector<ServerId> voters{get_preferred_leader(shard)};
  const std::uint32_t leader = std::to_underlying(voters.front());
  const std::uint32_t rotation = std::to_underlying(shard) / server_count;
  for (std::uint32_t index = 0; index < 2 * failure_tolerance; ++index) {
    const std::uint32_t distance = 1 + ((rotation + index) % (server_count - 1));
    voters.push_back(static_cast<ServerId>((leader + distance) % server_count));
  }
  return voters;
}

std::uint64_t hash_name(std::uint64_t name_hash_seed, InodeId directory, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), name_hash_seed ^ std::to_underlying(directory)) >>
         (64 - name_hash_bit_count);
}

}  // namespace fieldlock
