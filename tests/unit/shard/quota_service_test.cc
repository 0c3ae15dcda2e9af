// The rules of a round that only rare failures need.

#include "server/quota/quota_service.h"

#include <gtest/gtest.h>

#include "unit/locking/test_server.h"
#include "unit/shard/fake_ownership_cache.h"
#include "unit/shard/test_shard.h"

namespace fieldlock {
namespace {

class QuotaServiceTest : public testing::Test {
 protected:
  QuotaServiceTest() {
    shard.space.on_committed_steps = [](const auto&... /*arguments*/) {};
  }

  template <class Request>
  Request::Reply call(Request request) {
    const StartedTask task{service.handle(ShardQuotaCall{std::move(request)})};
    shard.commit();
    return std::get<typename Request::Reply>(task.get_result().reply);
  }

  RecallToken recall_allowance() { return call(AllowanceRecall{{{quota, true}}}).token; }
  bool grant_one_file(RecallToken token) { return call(AllowanceGrant{token, {{quota, Usage{1}}}}); }

  bool has_allowance(std::int64_t file_count) {
    return QuotaAllowances::Reservation{shard.space.allowances}.try_hold({{quota, Usage{file_count}}});
  }

  const QuotaId quota{5};
  TestServer server{{.shard_count = 1}};
  TestShard shard{server.scheduler, server.cluster_map, quota_manager_shard};
  Router router{server.context};
  GrantTable grants{server.context, quota_manager_shard, shard.log, 100};
  WriteBarrier barrier{server.context, shard.space, grants};
  FakeOwnershipCache cache;
  Participant participant{server.context, router, shard.space, barrier, cache};
  Coordinator coordinator{server.context, router, shard.space};
  TransactionEnvironment environment{server.context, router, cache, shard.space, barrier, coordinator};
  QuotaService service{environment, participant};
};

TEST_F(QuotaServiceTest, AGrantAppliesOnceAndOnlyForTheLatestRecallOfThisTerm) {
  const RecallToken old_token = recall_allowance();
  const RecallToken token = recall_allowance();
  EXPECT_FALSE(grant_one_file(old_token));
  EXPECT_FALSE(grant_one_file({Term{std::to_underlying(token.term) - 1}, token.number}));
  EXPECT_FALSE(has_allowance(1));
  EXPECT_TRUE(grant_one_file(token));
  EXPECT_FALSE(grant_one_file(token));
  EXPECT_TRUE(has_allowance(1));
  EXPECT_FALSE(has_allowance(2));
}

TEST_F(QuotaServiceTest, ARecallIncludesTheGrowthThatAnEarlierAuthorityHadStaged) {
  ASSERT_TRUE(grant_one_file(recall_allowance()));
  const TransactionId id{ShardId{0}, Term{1}, 1};
  participant.restore(id, {0, {}, {ShiftUsageStep{quota, Usage{3}}}});
  const StartedTask recall{service.handle(ShardQuotaCall{AllowanceRecall{{{quota}}}})};
  shard.commit();
  const StartedTask finish{participant.handle(FinishRequest{{id}, Decision::commit})};
  shard.commit();
  EXPECT_EQ(std::get<RecallReply>(recall.get_result().reply).reports.at(0).usage, Usage{3});
}

TEST_F(QuotaServiceTest, AManagerWithoutALeaseGrantsNothing) {
  router.update_leader(quota_manager_shard, ServerId{0}, Term{1});
  const StartedTask request{service.handle(ShardQuotaCall{AllowanceRequest{{quota}}})};
  server.scheduler.advance(20ms);
  const std::vector<ShardRequest> recalls = server.take_messages<ShardRequest>();
  ASSERT_EQ(recalls.size(), 1U);
  shard.log.has_lease = false;
  const Peer self = server.mesh.get_self();
  router.receive(self,
                 {recalls.front().request_id, self.incarnation, ShardQuotaResult{RecallReply{{}, {{}}}}});
  shard.commit();
  EXPECT_TRUE(server.take_messages<ShardRequest>().empty());
  shard.log.has_lease = true;
  shard.commit();
  EXPECT_EQ(server.take_messages<ShardRequest>().size(), 1U);
}

}  // namespace
}  // namespace fieldlock
