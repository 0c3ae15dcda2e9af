#include "common/base/stat_numbers.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

constexpr std::uint64_t max_counter = (std::uint64_t{1} << inode_counter_bit_count) - 1;
constexpr std::uint64_t max_exact_double = std::uint64_t{1} << 53U;

TEST(StatNumbers, EveryCombinationOfShardsHasAnInverse) {
  for (std::uint64_t prefix = 0; prefix < std::uint64_t{1} << (64 - inode_counter_bit_count); ++prefix) {
    const InodeId inode{(prefix << inode_counter_bit_count) | (max_counter - prefix)};
    if (to_inode_id(to_stat_number(inode)) != inode) FAIL() << "prefix " << prefix;
  }
}

TEST(StatNumbers, ADoubleIsExactForAllFilesAndForTheDirectoriesOf78Shards) {
  for (std::uint16_t shard = 0; shard < max_shard_count; ++shard)
    ASSERT_LT(to_stat_number(make_inode_id(ShardId{shard}, ShardId{shard}, max_counter)), max_exact_double);
  for (std::uint16_t home = 0; home < 78; ++home) {
    for (std::uint16_t allocator = 0; allocator < 78; ++allocator) {
      for (const NameHashVersion version : {NameHashVersion::whole_name, NameHashVersion::stem}) {
        ASSERT_LT(to_stat_number(make_inode_id(ShardId{home}, ShardId{allocator}, max_counter, version)),
                  max_exact_double);
      }
    }
  }
}

// Programs store these numbers, as incremental backups do.
TEST(StatNumbers, AreStable) {
  EXPECT_EQ(to_stat_number(root_inode), 1);
  EXPECT_EQ(to_stat_number(make_inode_id(ShardId{3}, ShardId{3}, 7)), (3ULL << 39U) + 7);
  EXPECT_EQ(to_stat_number(make_inode_id(ShardId{5}, ShardId{2}, 7, NameHashVersion::stem)),
            (4153ULL << 39U) + 7);
}

}  // namespace
}  // namespace fieldlock
