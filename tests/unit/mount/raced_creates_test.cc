#include "mount/inode_cache/raced_creates.h"

#include <gtest/gtest.h>

namespace fieldlock::mount {
namespace {

class RacedCreatesTest : public testing::Test {
 protected:
  static constexpr pid_t opener_id = 1;
  static constexpr pid_t remover_id = 2;

  void SetUp() override { creates_.record_loss(opener_id, name_); }

  const EntryName name_{root_inode, "name"};
  RacedCreates creates_{/*reservation_duration=*/1h};
};

TEST_F(RacedCreatesTest, AnUnlinkOfTheReservedNameIsDeferredOnce) {
  EXPECT_FALSE(creates_.defer_unlink(remover_id, {root_inode, "other"}));
  EXPECT_TRUE(creates_.defer_unlink(remover_id, name_));
  // The kernel drops a dentry, and looks the name up again.
  creates_.record_lookup(remover_id, name_, /*is_found=*/false);
  EXPECT_FALSE(creates_.defer_unlink(remover_id, name_));
}

TEST_F(RacedCreatesTest, OnlyTheOpenersLookupOfTheNameEndsTheRace) {
  creates_.record_lookup(opener_id, {root_inode, "parent"}, /*is_found=*/true);
  creates_.record_lookup(remover_id, name_, /*is_found=*/true);
  EXPECT_TRUE(creates_.is_reserved(name_));
  creates_.record_lookup(opener_id, name_, /*is_found=*/true);
  EXPECT_FALSE(creates_.is_reserved(name_));
  EXPECT_FALSE(creates_.defer_unlink(remover_id, name_));
}

TEST_F(RacedCreatesTest, AnUnlinkIsDeferredAgainAfterAnEarlierOneHasEndedAtItsLookup) {
  ASSERT_TRUE(creates_.defer_unlink(remover_id, name_));
  creates_.record_lookup(opener_id, name_, /*is_found=*/true);
  creates_.wait_for_lookups(remover_id);
  creates_.record_lookup(remover_id, name_, /*is_found=*/false);
  creates_.record_loss(opener_id, name_);
  EXPECT_TRUE(creates_.defer_unlink(remover_id, name_));
}

}  // namespace
}  // namespace fieldlock::mount
