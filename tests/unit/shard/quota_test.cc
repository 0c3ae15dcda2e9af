#include <gtest/gtest.h>

#include <random>

#include "server/namespace/step_applier.h"
#include "server/quota/allowance_distribution.h"
#include "unit/shard/test_shard.h"

namespace fieldlock {
namespace {

class QuotaStepTest : public testing::Test {
 protected:
  /// The shard has a file of 7 bytes in `directory`, whose name is on another shard.
  QuotaStepTest() {
    shard.space.usage.open_quota(quota);
    apply_step(ExtendPartStep{directory});
    InodeRow row = make_inode(FileType::file, directory, {}, 0);
    row.size.size = 7;
    Workspace workspace{shard.space};
    workspace.insert_inode(file, row);
    add_bytes(workspace, directory, file, 7);
    workspace.commit();
  }

  void apply_step(const Step& step) {
    Workspace workspace{shard.space};
    std::visit(StepApplier{workspace, 0}, step);
    workspace.commit();
  }

  [[nodiscard]] Usage get_usage() const { return shard.space.usage.get_quota_usage(quota); }

  const QuotaId quota{5};
  const InodeId directory{9};
  const InodeId file{10};
  ClusterMap cluster_map;
  ManualScheduler scheduler;
  TestShard shard{scheduler, cluster_map, ShardId{0}};
};

TEST_F(QuotaStepTest, ARepeatedTagCountsItsPartOnce) {
  apply_step(TagPartStep{directory, {quota}});
  apply_step(TagPartStep{directory, {quota}});
  EXPECT_EQ(get_usage(), Usage::make(0, 7));
}

TEST_F(QuotaStepTest, AnUnlinkThatAppliesAfterTheRmdirStillFreesItsBytes) {
  apply_step(TagPartStep{directory, {quota}});
  apply_step(ErasePartStep{directory});
  EXPECT_EQ(get_usage(), Usage::make(0, 7));
  apply_step(RemoveLinkStep{file});
  EXPECT_EQ(get_usage(), Usage{});
  apply_step(ErasePartStep{directory});
  EXPECT_FALSE(Workspace{shard.space}.read_part(directory));
}

TEST_F(QuotaStepTest, ATagMayPrecedeTheRegistrationOfItsPart) {
  const InodeId destination{11};
  apply_step(TagPartStep{destination, {quota}});
  apply_step(ExtendPartStep{destination});
  apply_step(MoveLinkStep{file, 0, destination});
  EXPECT_EQ(get_usage(), Usage::make(0, 7));
}

TEST(AllowanceDistributionTest, GrantsNoMoreThanTheLimitsLeave) {
  std::mt19937_64 random{1};
  // Every magnitude up to 2^bit_count is equally likely.
  const auto draw_count = [&](unsigned bit_count) {
    return (random() >> (64U - bit_count)) >> (random() % bit_count);
  };
  const auto draw_usage = [&] { return Usage::make(draw_count(40), draw_count(60)); };
  std::size_t grant_count = 0;
  for (int round = 0; round < 2000; ++round) {
    const QuotaDefinition quota{.file_limit = draw_count(60), .byte_limit = draw_count(64)};
    Usage pool = Usage::make(*quota.file_limit, *quota.byte_limit);
    std::vector<AllowanceReport> reports(1 + (random() % 4));
    for (AllowanceReport& report : reports) {
      report = {draw_usage() - draw_usage(), draw_usage(), draw_usage(), {draw_usage()}};
      pool -= report.usage + report.held;
    }
    Usage sum;
    for (const Usage& increase : distribute_allowance(quota, reports).increases) {
      ASSERT_TRUE(increase.covers({}));
      sum += increase;
    }
    ASSERT_TRUE(sum.file_count == 0 || sum.file_count <= pool.file_count);
    ASSERT_TRUE(sum.bytes.get() == 0 || sum.bytes.get() <= pool.bytes.get());
    grant_count += sum != Usage{} ? 1 : 0;
  }
  EXPECT_GT(grant_count, 200U);
}

}  // namespace
}  // namespace fieldlock
