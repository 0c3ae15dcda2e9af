#include "server/shard/stem_range.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>
#include <vector>

#include "common/protocol/name_stem.h"
#include "server/namespace/parallel_shards.h"

namespace fieldlock {
namespace {

constexpr std::uint64_t stem_range_size = name_hash_end >> stem_hash_bit_count;

/// Returns one shard on each loop of each server.
std::vector<ShardId> list_destinations(const ShardNamespace& space, ShardId first_shard) {
  const ClusterMap& cluster_map = space.cluster_map;
  const std::uint32_t server_count =
      std::min({cluster_map.get_active_server_count(), cluster_map.shard_count, max_automatic_server_count});
  std::vector<ShardId> shards;
  for (std::uint32_t distance = 0; distance < server_count; ++distance) {
    std::ranges::copy(list_parallel_shards(cluster_map, cluster_map.get_shard_after(first_shard, distance),
                                           space.shard_loop_count),
                      std::back_inserter(shards));
  }
  return shards;
}

/// Returns how many hashes of `range` are in the stem range of `stem_hash`.
std::uint64_t count_shared_hashes(HashRange range, std::uint64_t stem_hash) {
  const std::uint64_t begin = stem_hash - (stem_hash % stem_range_size);
  const std::uint64_t end = begin + stem_range_size;
  return std::clamp(range.get_end(), begin, end) - std::clamp(range.get_begin(), begin, end);
}

}  // namespace

std::optional<PartRow::OwnedFragment> find_stem_fragment_to_split(const ShardNamespace& space,
                                                                  const PartRow& part,
                                                                  std::uint64_t stem_hash) {
  const auto count_hashes = [stem_hash](const PartRow::OwnedFragment& fragment) {
    return count_shared_hashes(fragment.range, stem_hash);
  };
  std::uint64_t hash_count = 0;
  for (const PartRow::OwnedFragment& fragment : part.fragments) hash_count += count_hashes(fragment);
  // Halving cannot give equal shares unless their count is a power of two.
  if (hash_count * list_destinations(space, space.shard).size() <= stem_range_size * 9 / 8)
    return std::nullopt;
  return std::ranges::max(part.fragments, {}, count_hashes);
}

ShardId choose_stem_destination(const ShardNamespace& space, ShardId home, const Layout& layout,
                                Fragment moved) {
  const std::uint64_t stem_hash = moved.range.get_begin();
  std::map<std::pair<ServerId, std::uint32_t>, std::uint64_t> hash_counts;  // By loop.
  const auto get_hash_count = [&](ShardId shard) -> std::uint64_t& {
    return hash_counts[{space.cluster_map.get_preferred_leader(shard),
                        get_shard_loop_index(space.cluster_map, shard, space.shard_loop_count)}];
  };
  for (const Fragment& fragment : layout.fragments)
    get_hash_count(fragment.shard) += count_shared_hashes(fragment.range, stem_hash);
  ShardId destination = moved.shard;
  std::uint64_t min_hash_count = get_hash_count(moved.shard) - count_shared_hashes(moved.range, stem_hash);
  for (const ShardId shard : list_destinations(space, home)) {
    const std::uint64_t hash_count = get_hash_count(shard);
    if (hash_count >= min_hash_count) continue;
    min_hash_count = hash_count;
    destination = shard;
  }
  return destination;
}

}  // namespace fieldlock
