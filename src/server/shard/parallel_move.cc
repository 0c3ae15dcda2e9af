#include "server/shard/parallel_move.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>
#include <vector>

#include "server/namespace/parallel_shards.h"

namespace fieldlock {
namespace {

/// A much smaller fragment than its shard's largest, as beside a split stem, is not worth a move.
constexpr std::uint8_t max_depth_difference = 2;

}  // namespace

std::optional<ParallelMove> find_parallel_move(const ClusterMap& cluster_map, const Layout& layout,
                                               ShardId source, std::uint32_t shard_loop_count) {
  const auto get_size = [](HashRange range) { return range.get_end() - range.get_begin(); };
  std::vector<std::uint64_t> hash_counts(shard_loop_count);  // By loop.
  const auto get_hash_count = [&](ShardId shard) -> std::uint64_t& {
    return hash_counts[get_shard_loop_index(cluster_map, shard, shard_loop_count)];
  };
  std::vector<HashRange> ranges;
  for (const Fragment& fragment : layout.fragments) {
    if (cluster_map.get_preferred_leader(fragment.shard) == cluster_map.get_preferred_leader(source))
      get_hash_count(fragment.shard) += get_size(fragment.range);
    if (fragment.shard == source) ranges.push_back(fragment.range);
  }
  const std::vector<ShardId> shards = list_parallel_shards(cluster_map, source, shard_loop_count);
  const std::uint64_t mean_hash_count = std::reduce(hash_counts.begin(), hash_counts.end()) / shards.size();
  if (ranges.empty() || get_hash_count(source) <= mean_hash_count) return std::nullopt;

  const ShardId destination = std::ranges::min(shards, {}, get_hash_count);
  const std::uint64_t max_moved_size = (get_hash_count(source) - get_hash_count(destination)) / 2;
  std::ranges::sort(ranges, std::greater{},
                    [&](HashRange range) { return std::pair{get_size(range), range.prefix}; });
  const HashRange largest = ranges.front();
  for (const HashRange range : ranges) {
    // The first fragment stays beside the directory's inode, where all merges end.
    if (range.prefix != 0 && get_size(range) <= max_moved_size &&
        range.depth <= largest.depth + max_depth_difference)
      return ParallelMove{range, false, destination};
  }
  if (get_hash_count(destination) != 0 || largest.depth == HashRange::max_depth) return std::nullopt;
  return ParallelMove{largest, true, destination};
}

}  // namespace fieldlock
