#include "unit/routing/scripted_cluster.h"

namespace fieldlock {
namespace {

constexpr ShardId home_shard{1};
constexpr InodeId directory = make_inode_id(home_shard, home_shard, 5);
constexpr NameAddress upper_name{directory, name_hash_end - 1};

Layout make_split_layout() { return {{{{0, 1}, home_shard}, {{1, 1}, ShardId{2}}}}; }

bool is_resent(const ScriptedCluster::ReceivedRequest& request) {
  return std::get<ShardMutation>(request.message.body).mutation.is_resent;
}

class RouterTest : public testing::Test, public ScriptedCluster {
 public:
  std::uint64_t send_mutation(Router::Address address = home_shard) {
    return get_router().send(address, ShardMutation{}, [this](ShardId /*shard*/, const ShardReplyBody& body) {
      results.push_back(std::get<MutationResult>(body));
    });
  }

  void answer(const ReceivedRequest& request, ShardReplyBody body) {
    send_reply(request, std::move(body));
    settle();
  }

  /// Elects server 2 in term 2, and tells the router.
  void change_leader() {
    get_leadership(home_shard) = {ServerId{2}, Term{2}};
    get_router().update_leader(home_shard, ServerId{2}, Term{2});
  }

  /// Exchanges the first frames, which count as a loss, before the test begins.
  void SetUp() override {
    send_mutation();
    answer(take_request(), MutationResult{});
    advance_time(1s);
    results.clear();
    probe_count = 0;
  }

  std::vector<MutationResult> results;
};

TEST_F(RouterTest, FindsALeaderOtherThanThePreferredOneWithoutAnAmbiguousCopy) {
  send_mutation(ShardId{2});
  const ReceivedRequest request = take_request();
  EXPECT_EQ(request.receiver, ServerId{1});
  EXPECT_EQ(request.message.term, Term{1});
  EXPECT_FALSE(is_resent(request));
}

TEST_F(RouterTest, NeverResendsToASlowAuthority) {
  send_mutation();
  const ReceivedRequest request = take_request();
  advance_time(10s);
  EXPECT_TRUE(requests.empty());
  answer(request, MutationResult{});
  EXPECT_EQ(results.size(), 1U);
}

TEST_F(RouterTest, FollowsAHintAndMarksOnlyAnAmbiguousCopyAsResent) {
  send_mutation();
  answer(take_request(), NotLeader{ServerId{2}, Term{2}, false});
  const ReceivedRequest second = take_request();
  EXPECT_EQ(second.receiver, ServerId{2});
  EXPECT_FALSE(is_resent(second));
  answer(second, NotLeader{ServerId{1}, Term{3}, true});
  EXPECT_TRUE(is_resent(take_request()));
}

TEST_F(RouterTest, ParksRequestsDuringAnElectionAndKeepsTheirOrder) {
  constexpr std::uint64_t request_count = 1000;
  get_leadership(home_shard).leader.reset();
  send_mutation();
  answer(take_request(), NotLeader{});
  for (std::uint64_t sequence = 1; sequence <= request_count; ++sequence) {
    get_router().send(home_shard, ShardMutation{{.sequence = sequence}},
                      [](ShardId, const ShardReplyBody&) {});
  }
  advance_time(1s);
  EXPECT_TRUE(requests.empty());
  EXPECT_LE(probe_count, 202U);
  get_leadership(home_shard) = {ServerId{2}, Term{2}};
  advance_time(20ms);
  for (std::uint64_t sequence = 0; sequence <= request_count; ++sequence) {
    ASSERT_EQ(std::get<ShardMutation>(take_request().message.body).mutation.sequence, sequence);
  }
}

TEST_F(RouterTest, AsksOtherVotersWhenTheLeaderIsSilent) {
  unreachable_receivers = {ServerId{1}};
  get_leadership(home_shard) = {ServerId{2}, Term{2}};
  send_mutation();
  advance_time(350ms);
  const ReceivedRequest request = take_request();
  EXPECT_EQ(request.receiver, ServerId{2});
  EXPECT_TRUE(is_resent(request));
}

TEST_F(RouterTest, DoesNotResendARequestThatWasSentAfterALoss) {
  send_mutation();
  const ReceivedRequest first = take_request();
  answer(first, MutationResult{});
  advance_time(1s);
  // Two more frames, of which the first is lost, reach a router that has no request.
  unreachable_receivers = {ServerId{0}};
  answer(first, MutationResult{});
  unreachable_receivers.clear();
  answer(first, MutationResult{});
  advance_time(1s);
  send_mutation();
  EXPECT_FALSE(is_resent(take_request()));
  advance_time(1s);
  EXPECT_TRUE(requests.empty());
}

TEST_F(RouterTest, AcceptsOnlyTheReplyToTheLatestCopyFromALastAgent) {
  std::vector<Vote> votes;
  get_router().send(home_shard, PrepareRequest{.is_last_agent = true},
                    [&](ShardId /*shard*/, const ShardReplyBody& body) {
                      votes.push_back(std::get<PrepareResult>(body).vote);
                    });
  const ReceivedRequest first = take_request();
  get_router().update_leader(home_shard, ServerId{2}, Term{2});
  get_leadership(home_shard) = {ServerId{2}, Term{2}};
  const ReceivedRequest second = take_request();
  answer(first, PrepareResult{Vote::conflict});
  answer(second, PrepareResult{Vote::prepared});
  EXPECT_EQ(votes, std::vector{Vote::prepared});
}

TEST_F(RouterTest, NoticesTheLossOfAFinalRequest) {
  unreachable_receivers = {ServerId{1}};
  send_mutation();
  settle();
  unreachable_receivers.clear();
  advance_time(200ms);
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_TRUE(is_resent(take_request()));
}

TEST_F(RouterTest, NoticesTheLossOfAFinalReply) {
  send_mutation();
  const ReceivedRequest request = take_request();
  unreachable_receivers = {ServerId{0}};
  answer(request, MutationResult{});
  unreachable_receivers.clear();
  advance_time(200ms);
  answer(take_request(), MutationResult{});
  EXPECT_EQ(results.size(), 1U);
}

TEST_F(RouterTest, IgnoresTheErrorOfAFirstCopyWhileAResentCopyMayApply) {
  send_mutation();
  const ReceivedRequest first = take_request();
  change_leader();
  const ReceivedRequest second = take_request();
  answer(first, MutationResult{.status = Status::exists});
  EXPECT_TRUE(results.empty());
  answer(second, MutationResult{});
  EXPECT_EQ(results.at(0).status, Status::ok);
}

TEST_F(RouterTest, PassesARefusalOnOnlyIfNoCopyMayHaveExecuted) {
  send_mutation();
  answer(take_request(), MutationResult{MutationOutcome::refused});
  ASSERT_EQ(results.size(), 1U);

  send_mutation();
  take_request();
  change_leader();
  answer(take_request(), MutationResult{MutationOutcome::refused});
  EXPECT_EQ(results.size(), 1U);
  advance_time(20ms);
  answer(take_request(), MutationResult{});
  EXPECT_EQ(results.at(1).outcome, MutationOutcome::decided);
}

TEST_F(RouterTest, SharesOneLayoutFetchAndCachesTheLayout) {
  send_mutation(upper_name);
  send_mutation(upper_name);
  answer(take_request(), WrongShard{});
  answer(take_request(), WrongShard{});
  ASSERT_EQ(requests.size(), 1U);
  answer(take_request(), ShardLayoutResult{Status::ok, make_split_layout()});
  send_mutation(upper_name);
  for (int index = 0; index < 3; ++index) {
    const ReceivedRequest request = take_request();
    EXPECT_EQ(request.message.shard, ShardId{2});
    EXPECT_FALSE(is_resent(request));
  }
}

TEST_F(RouterTest, BacksOffWhileTheLayoutIsUnchanged) {
  send_mutation(upper_name);
  answer(take_request(), WrongShard{});
  answer(take_request(), ShardLayoutResult{Status::ok, {{{{}, home_shard}}}});
  EXPECT_TRUE(requests.empty());
  advance_time(20ms);
  EXPECT_EQ(take_request().message.shard, home_shard);
}

TEST_F(RouterTest, ReturnsToTheHomeShardOfARemovedDirectory) {
  send_mutation(upper_name);
  answer(take_request(), WrongShard{});
  answer(take_request(), ShardLayoutResult{Status::ok, make_split_layout()});
  answer(take_request(), WrongShard{});
  answer(take_request(), ShardLayoutResult{Status::stale});
  const ReceivedRequest request = take_request();
  EXPECT_EQ(request.message.shard, home_shard);
  EXPECT_TRUE(std::holds_alternative<ShardMutation>(request.message.body));
}

TEST_F(RouterTest, KeepsACancelledRequestApartFromTheNextOneInItsSlot) {
  const std::uint64_t cancelled_id = send_mutation();
  const ReceivedRequest cancelled = take_request();
  get_router().cancel(cancelled_id);
  send_mutation();
  get_router().cancel(cancelled_id);
  answer(cancelled, MutationResult{.status = Status::exists});
  answer(take_request(), MutationResult{});
  ASSERT_EQ(results.size(), 1U);
  EXPECT_EQ(results[0].status, Status::ok);
}

TEST(LayoutCacheTest, EvictsTheLeastRecentlyUsedLayout) {
  LayoutCache cache;
  for (std::uint64_t number = 1; number <= LayoutCache::max_layout_count + 1; ++number) {
    cache.store(InodeId{number}, make_split_layout());
    ASSERT_NE(cache.find(InodeId{1}), nullptr);
  }
  EXPECT_EQ(cache.find(InodeId{2}), nullptr);
  EXPECT_NE(cache.find(InodeId{3}), nullptr);
}

}  // namespace
}  // namespace fieldlock
