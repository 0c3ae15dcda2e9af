#include "server/shard/stem_range.h"

#include <algorithm>
#include <map>

#include "common/protocol/name_stem.h"

namespace fieldlock {
namespace {

constexpr std::uint64_t stem_range_size = name_hash_end >> stem_hash_bit_count;

std::uint32_t get_destination_count(const ClusterMap& cluster_map) {
  return std::min(
      {cluster_map.get_active_server_count(), cluster_map.shard_count, max_automatic_server_count});
}

/// Returns how many hashes of `range` are in the stem range of `stem_hash`.
std::uint64_t count_shared_hashes(HashRange range, std::uint64_t stem_hash) {
  const std::uint64_t begin = stem_hash - (stem_hash % stem_range_size);
  const std::uint64_t end = begin + stem_range_size;
  return std::clamp(range.get_end(), begin, end) - std::clamp(range.get_begin(), begin, end);
}

}  // namespace

std::optional<PartRow::OwnedFragment> find_stem_fragment_to_split(const ClusterMap& cluster_map,
                                                                  const PartRow& part,
                                                                  std::uint64_t stem_hash) {
  const auto count_hashes = [stem_hash](const PartRow::OwnedFragment& fragment) {
    return count_shared_hashes(fragment.range, stem_hash);
  };
  std::uint64_t hash_count = 0;
  for (const PartRow::OwnedFragment& fragment : part.fragments) hash_count += count_hashes(fragment);
  // Halving cannot give equal shares unless their count is a power of two.
  if (hash_count * get_destination_count(cluster_map) <= stem_range_size * 9 / 8) return std::nullopt;
  return std::ranges::max(part.fragments, {}, count_hashes);
}

ShardId choose_stem_destination(const ClusterMap& cluster_map, ShardId home, const Layout& layout,
                                Fragment moved) {
  const std::uint64_t stem_hash = moved.range.get_begin();
  std::map<ServerId, std::uint64_t> hash_counts;
  for (const Fragment& fragment : layout.fragments)
    hash_counts[cluster_map.get_preferred_leader(fragment.shard)] +=
        count_shared_hashes(fragment.range, stem_hash);
  ShardId destination = moved.shard;
  std::uint64_t min_hash_count = hash_counts[cluster_map.get_preferred_leader(moved.shard)] -
                                 count_shared_hashes(moved.range, stem_hash);
  for (std::uint32_t distance = 0; distance < get_destination_count(cluster_map); ++distance) {
    const ShardId shard = cluster_map.get_shard_after(home, distance);
    const std::uint64_t hash_count = hash_counts[cluster_map.get_preferred_leader(shard)];
    if (hash_count >= min_hash_count) continue;
    min_hash_count = hash_count;
    destination = shard;
  }
  return destination;
}

}  // namespace fieldlock
