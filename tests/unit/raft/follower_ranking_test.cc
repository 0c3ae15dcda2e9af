#include "server/replication/raft/follower_ranking.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

constexpr ServerId self{0};
constexpr ServerId peer{1};

TEST(FollowerRankingTest, HotLeadersRankAfterIdleServersAndBeforeDemotedOnes) {
  FollowerRanking ranking{4};
  ranking.record_proposal(1'000'000);
  ranking.set_load(peer, 100'000);
  ranking.tick(self);
  ranking.demote(ServerId{2});
  EXPECT_TRUE(ranking.is_hot_leader(self));
  EXPECT_LT(ranking.get_rank(peer), ranking.get_rank(ServerId{3}));
  EXPECT_LT(ranking.get_rank(ServerId{3}), ranking.get_rank(self));
  EXPECT_LT(ranking.get_rank(self), ranking.get_rank(ServerId{2}));
}

TEST(FollowerRankingTest, ReportedLoadCountsAtNextTickAndDecaysWithoutReports) {
  FollowerRanking ranking{4};
  ranking.set_load(peer, 100'000);
  ranking.tick(self);
  EXPECT_GT(ranking.get_rank(peer), ranking.get_rank(ServerId{3}));
  ranking.demote(self);
  for (int count = 0; count < 15; ++count) ranking.tick(self);
  for (std::uint16_t index = 0; index < 4; ++index) EXPECT_EQ(ranking.get_rank(ServerId{index}), index);
}

}  // namespace
}  // namespace fieldlock
