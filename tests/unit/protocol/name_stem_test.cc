#include "common/protocol/name_stem.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <string>

#include "common/protocol/cluster_map.h"

namespace fieldlock {
namespace {

constexpr std::uint64_t seed = 77;
constexpr InodeId old_directory = make_inode_id(ShardId{3}, ShardId{5}, 9);
constexpr InodeId new_directory = make_inode_id(ShardId{3}, ShardId{5}, 9, NameHashVersion::stem);

std::uint64_t hash_bytes(InodeId directory, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed ^ std::to_underlying(directory)) >> 16U;
}

TEST(NameStemTest, RemovesTheMarkersOfCommonTools) {
  for (const char* suffix : {"",
                             ".tmp",
                             ".temp",
                             ".part",
                             ".partial",
                             ".filepart",
                             ".download",
                             ".crdownload",
                             ".incomplete",
                             ".inprogress",
                             ".new",
                             ".lock",
                             "._COPYING_",
                             ".tmp.1234",
                             ".tmp1234",
                             ".tmp-aB3xYz",
                             ".tmp.aBcxYz",
                             ".tmp.0b7e-41d2_x",
                             ".0123abcd.partial",
                             ".lock.tmp"}) {
    EXPECT_EQ(find_stem(std::string{"s1.bam"} + suffix), "s1.bam") << suffix;
    EXPECT_EQ(find_stem(std::string{".s1.bam"} + suffix), "s1.bam") << suffix;
  }
  EXPECT_EQ(find_stem(".s1.bam.aB3xYz"), "s1.bam");
  EXPECT_EQ(find_stem(".s1.Rep001.aB3xYz"), "s1.Rep001");
  EXPECT_EQ(find_stem(".bashrc.aB3xYz"), find_stem(".bashrc"));
}

TEST(NameStemTest, KeepsWhatDistinguishesOrdinaryNames) {
  for (const std::string name : {"tmp", "tmp1234", "tmp.aB3xYz1", "a.", "data.000001", "data.backup",
                                 "a.tmpl", "a.tmp.bam", "a.tmp.0001.bam", "a.part1", "a.part.0001",
                                 "part-00001", "file.mdtest.12.12345", "output.6334.log", "a.tmp.\xC3\x84"}) {
    EXPECT_EQ(find_stem(name), name);
    EXPECT_EQ(find_stem(".." + name), name);
  }
  for (const char* name : {"", ".", "...", "sample.Rep001"}) EXPECT_EQ(find_stem(name), name);
  EXPECT_EQ(find_stem("chunk.0001.tmp"), "chunk.0001");
}

TEST(NameStemTest, TheInodeNumberRecordsTheHashVersion) {
  EXPECT_EQ(std::to_underlying(old_directory), 0x003'005'00'0000'0009U);
  EXPECT_EQ(std::to_underlying(new_directory), 0x003'005'80'0000'0009U);
  EXPECT_EQ(get_home_shard(new_directory), ShardId{3});
  EXPECT_EQ(get_allocator_shard(new_directory), ShardId{5});
  EXPECT_EQ(get_inode_counter(new_directory), 9);
}

TEST(NameStemTest, OnlyANewDirectoryTakesTenBitsFromTheStem) {
  EXPECT_EQ(hash_name(seed, old_directory, "a.tmp"), hash_bytes(old_directory, "a.tmp"));
  EXPECT_EQ(hash_name(seed, new_directory, "a"), hash_bytes(new_directory, "a"));
  const std::uint64_t hash = hash_name(seed, new_directory, "a.tmp");
  EXPECT_EQ(hash >> 38U, hash_bytes(new_directory, "a") >> 38U);
  EXPECT_EQ(hash << 26U, hash_bytes(new_directory, "a.tmp") << 26U);
}

}  // namespace
}  // namespace fieldlock
