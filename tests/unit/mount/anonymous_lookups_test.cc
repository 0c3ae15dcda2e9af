// The script equal_renames_both_succeed shows the race on real mounts.

#include "mount/inode_cache/anonymous_lookups.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

namespace fieldlock::mount {
namespace {

constexpr InodeId moved_inode{11};
constexpr InodeId source_directory{12};

class AnonymousLookupsTest : public testing::Test {
 protected:
  AnonymousLookupsTest() { lookups_.record_lookup(moved_inode, source_, time_); }

  std::vector<AnonymousLookups::Lookup> list_sources() {
    return lookups_.list_sources(moved_inode, {root_inode, "target"}, time_);
  }

  const EntryName source_{source_directory, "source"};
  TimePoint time_ = BootClock::now() - 1s;
  AnonymousLookups lookups_{30s};
};

TEST_F(AnonymousLookupsTest, OnlyAChangeOfItsDirectoryEndsALookup) {
  lookups_.record_request(source_directory, FUSE_GETATTR);
  lookups_.record_request(root_inode, FUSE_UNLINK);
  lookups_.record_lookup(InodeId{13}, source_, time_);
  ASSERT_EQ(list_sources().size(), 1U);
  EXPECT_EQ(list_sources().front().name, source_);
  EXPECT_TRUE(lookups_.list_sources(moved_inode, source_, time_).empty());
  lookups_.record_request(source_directory, FUSE_RENAME);
  EXPECT_TRUE(list_sources().empty());
}

TEST_F(AnonymousLookupsTest, AProbeDoesNotCoverALaterLookup) {
  AnonymousLookups::Lookup first = list_sources().at(0);
  first.probe = [](Duration /*timeout*/) { return LockProbeResult::acquired; };
  lookups_.store_probe(moved_inode, first);
  EXPECT_TRUE(list_sources().at(0).probe);
  lookups_.record_lookup(moved_inode, source_, time_ + 1ms);
  lookups_.store_probe(moved_inode, first);
  lookups_.erase_lookup(moved_inode, first);
  EXPECT_FALSE(list_sources().at(0).probe);
  lookups_.erase_lookup(moved_inode, list_sources().at(0));
  EXPECT_TRUE(list_sources().empty());
}

TEST_F(AnonymousLookupsTest, ALookupOutlastsSweepsAndOneTimeout) {
  time_ += 30s;
  for (std::uint64_t number = 100; number < 10'000; ++number)
    lookups_.record_lookup(InodeId{number}, {InodeId{number + 10'000}, "other"}, time_);
  EXPECT_EQ(list_sources().size(), 1U);
  time_ += 11s;
  EXPECT_TRUE(list_sources().empty());
}

}  // namespace
}  // namespace fieldlock::mount
