#include "raft/follower_ranking.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

TEST(FollowerRankingTest, BusyLeadersRankAfterIdleServersAndBeforeDemotedOnesForOnePeriod) {
  FollowerRanking ranking{4};
  ranking.record_proposal(ServerId{0}, 1'000'000);
  ranking.record_proposal(ServerId{1}, 100'000);
  ranking.reset();
  ranking.demote(ServerId{2});
  EXPECT_LT(ranking.get_rank(ServerId{1}), ranking.get_rank(ServerId{3}));
  EXPECT_LT(ranking.get_rank(ServerId{3}), ranking.get_rank(ServerId{0}));
  EXPECT_LT(ranking.get_rank(ServerId{0}), ranking.get_rank(ServerId{2}));

  ranking.reset();
  for (const std::uint64_t index : {0, 1, 2, 3})
    EXPECT_EQ(ranking.get_rank(static_cast<ServerId>(index)), index);
}

}  // namespace
}  // namespace fieldlock
