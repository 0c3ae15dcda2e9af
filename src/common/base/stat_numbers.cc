// A non-directory has one shard and NameHashVersion::whole_name, and its rank is that shard. The other
// combinations follow, grouped by the higher of their two shards.

#include "common/base/stat_numbers.h"

#include <algorithm>
#include <cmath>

namespace fieldlock {
namespace {

/// The group of shard N has 4 N + 1 ranks: the first for two equal shards, and four for each lower shard.
constexpr std::uint64_t get_first_rank(std::uint64_t higher_shard) {
  return max_shard_count + (2 * higher_shard * higher_shard) - higher_shard;
}

std::uint64_t get_rank(std::uint64_t home, std::uint64_t allocator, NameHashVersion version) {
  if (home == allocator) return version == NameHashVersion::whole_name ? home : get_first_rank(home);
  return get_first_rank(std::max(home, allocator)) + 1 + (4 * std::min(home, allocator)) +
         (home > allocator ? 2 : 0) + std::to_underlying(version);
}

}  // namespace

std::uint64_t to_stat_number(InodeId inode) {
  const std::uint64_t rank =
      get_rank(std::to_underlying(get_home_shard(inode)), std::to_underlying(get_allocator_shard(inode)),
               get_name_hash_version(inode));
  return (rank << inode_counter_bit_count) | get_inode_counter(inode);
}

InodeId to_inode_id(std::uint64_t stat_number) {
  const std::uint64_t rank = stat_number >> inode_counter_bit_count;
  const auto make_id = [&](std::uint64_t home, std::uint64_t allocator, NameHashVersion version) {
    return make_inode_id(static_cast<ShardId>(home), static_cast<ShardId>(allocator),
                         get_inode_counter(InodeId{stat_number}), version);
  };
  if (rank < max_shard_count) return make_id(rank, rank, NameHashVersion::whole_name);
  auto higher_shard = static_cast<std::uint64_t>(std::sqrt(static_cast<double>(rank - max_shard_count) / 2));
  while (get_first_rank(higher_shard + 1) <= rank) ++higher_shard;
  if (rank == get_first_rank(higher_shard)) return make_id(higher_shard, higher_shard, NameHashVersion::stem);
  const std::uint64_t index = rank - get_first_rank(higher_shard) - 1;
  const auto version = static_cast<NameHashVersion>(index % 2);
  return index % 4 >= 2 ? make_id(higher_shard, index / 4, version)
                        : make_id(index / 4, higher_shard, version);
}

}  // namespace fieldlock
