#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

using testing::ElementsAre;

class LeaseTest : public SessionFixture {
 public:
  void SetUp() override {
    connect(client);
    ASSERT_EQ(read_ownership(client, file), Groups::ownership);
  }

  /// Advances the time while `client` renews, and checks that its lease never lapses.
  void keep_renewing(Duration duration) {
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time;) {
      advance_time(100ms);
      EXPECT_GT(clients[client].get_lease_end(), get_time());
      renew(client);
    }
  }

  static GrantKey get_key(InodeId inode) { return GrantKey::for_group(inode, Groups::ownership); }
  static InodeId make_file(std::uint64_t index) {
    return make_inode_id(first_shard, first_shard, 100 + index);
  }
};

TEST_F(LeaseTest, ShortensTheClientLeaseToTheServerLeaseBeforeAGrant) {
  const std::vector<ServerMessage>& messages = clients[client].messages;
  EXPECT_TRUE(std::holds_alternative<LeaseUpdate>(messages.at(messages.size() - 2)));
  EXPECT_EQ(clients[client].get_lease_end(), get_time() + subtract_drift(lease_duration));
}

TEST_F(LeaseTest, ReturnsAKeyToItsAuthorityAfterTheLastClient) {
  connect(other_client);
  read_ownership(other_client, file);
  for (int count = 0; count < 2; ++count) send(client, GrantReturn{{get_key(file)}});
  advance_time(MeshEndpoint::max_deferral);
  EXPECT_THAT(returned_keys, ElementsAre());
  send(other_client, GrantReturn{{get_key(file)}});
  advance_time(MeshEndpoint::max_deferral);
  EXPECT_THAT(returned_keys, ElementsAre(get_key(file)));
  EXPECT_TRUE(completion_times.contains(recall(file)));
  EXPECT_TRUE(clients[client].get_all<Revoke>().empty());
}

TEST_F(LeaseTest, KeepsAReturnedKeyWhileAnotherClientHasItsRevoke) {
  recall(file);
  connect(other_client);
  ASSERT_EQ(read_ownership(other_client, file), Groups::ownership);
  send(other_client, GrantReturn{{get_key(file)}});
  advance_time(MeshEndpoint::max_deferral);
  EXPECT_THAT(returned_keys, ElementsAre());
}

TEST_F(LeaseTest, IgnoresAGrantInTheReplyToAReadThatPrecedesTheReturn) {
  start_call(client, ReadCall{{}, {directory}, {Groups::ownership}});
  answer_read(directory);
  connect(other_client);
  start_call(other_client, ReadCall{{}, {directory, "file"}, {Groups::simple}});
  send(client, GrantReturn{{get_key(file)}});
  answer_read(file);
  EXPECT_EQ(get_last_value(other_client).granted, Groups::simple - Groups::ownership);
  EXPECT_EQ(read_ownership(other_client, file), Groups::ownership);
}

TEST_F(LeaseTest, GrantsNothingWithoutARecentRenewal) {
  server->handle_client_connect(other_client, {Role::admin});
  send(other_client, Hello{protocol_version, ClientId{2}});
  EXPECT_EQ(read_ownership(other_client, file), Groups::none);
  advance_time(lease_duration);
  EXPECT_EQ(read_ownership(client, file), Groups::none);
}

TEST_F(LeaseTest, AcknowledgesReceiptAtOnceAndCompletionAfterTheLastClient) {
  connect(other_client);
  read_ownership(other_client, file);
  const std::uint64_t recall_id = recall(file);
  EXPECT_TRUE(received_recall_ids.contains(recall_id));
  EXPECT_THAT(clients[client].get_last<Revoke>().keys, ElementsAre(get_key(file)));
  acknowledge_revokes(client);
  EXPECT_FALSE(completion_times.contains(recall_id));
  acknowledge_revokes(other_client);
  EXPECT_TRUE(completion_times.contains(recall_id));
}

TEST_F(LeaseTest, CompletesTheRecallOfAnUnknownKeyAtOnce) {
  EXPECT_TRUE(completion_times.contains(recall(remote_file)));
}

TEST_F(LeaseTest, ExpiresAClientThatRenewsButIgnoresRevokesAndLetsItRecover) {
  const TimePoint renewal_time = get_time();
  const std::uint64_t old_epoch = clients[client].get_last<LeaseUpdate>().lease_epoch;
  const std::uint64_t recall_id = recall(file);
  for (advance_time(100ms); !completion_times.contains(recall_id) && get_time() < renewal_time + 3s;
       advance_time(100ms)) {
    renew(client);
    EXPECT_LE(clients[client].get_lease_end(),
              std::max(get_time(), renewal_time + subtract_drift(lease_duration)));
  }
  EXPECT_EQ(completion_times.at(recall_id), renewal_time + add_drift(lease_duration));
  renew(client);
  EXPECT_NE(clients[client].get_last<LeaseUpdate>().lease_epoch, old_epoch);
  EXPECT_EQ(read_ownership(client, file), Groups::ownership);
}

TEST_F(LeaseTest, KeepsTheLeaseOfAClientThatAlwaysHasARevokeOutstanding) {
  recall(file);
  for (std::uint64_t index = 0; index < 40; ++index) {
    keep_renewing(100ms);
    const std::uint64_t earlier_sequence = clients[client].get_last<Revoke>().revoke_sequence;
    ASSERT_EQ(read_ownership(client, make_file(index)), Groups::ownership);
    recall(make_file(index));
    send(client, RevokeAcknowledgement{earlier_sequence});
  }
  EXPECT_EQ(completion_times.size(), 40U);
  EXPECT_EQ(counters.get("session.lease_expired_during_revoke"), 0U);
}

TEST_F(LeaseTest, WaitsOutTheLeaseOfAClosedSocket) {
  const TimePoint renewal_time = get_time();
  server->handle_client_disconnect(client);
  advance_time(500ms);
  const std::uint64_t recall_id = recall(file);
  advance_time(2s);
  EXPECT_EQ(completion_times.at(recall_id), renewal_time + add_drift(lease_duration));
}

TEST_F(LeaseTest, ReleasesAtOnceOnGoodbye) {
  const std::uint64_t recall_id = recall(file);
  send(client, Goodbye{});
  EXPECT_TRUE(completion_times.contains(recall_id));
  EXPECT_TRUE(clients[client].is_closed);
}

TEST_F(LeaseTest, DoesNotWaitForAClientWhoseLeaseLapsedEvenAfterItResumes) {
  read_ownership(client, remote_file);
  advance_time(2s);
  EXPECT_TRUE(completion_times.contains(recall(file)));
  renew(client);
  EXPECT_TRUE(completion_times.contains(recall(remote_file)));
  EXPECT_TRUE(clients[client].get_all<Revoke>().empty());
}

TEST_F(LeaseTest, KeepsAllGrantsThroughAShortFailover) {
  keep_renewing(300ms);
  failed_shards = {first_shard};
  keep_renewing(800ms);
  elect_leader(first_shard);
  keep_renewing(3s);
  EXPECT_THAT(reassertions.at(0).keys, ElementsAre(get_key(file)));
  EXPECT_TRUE(clients[client].get_all<Revoke>().empty());
}

TEST_F(LeaseTest, RevokesOnlyTheGrantsOfAShardThatStaysDown) {
  read_ownership(client, remote_file);
  const TimePoint server_lease_expiry = get_time() + subtract_drift(lease_duration);
  failed_shards = {first_shard};
  keep_renewing(1200ms);
  EXPECT_EQ(clients[client].get_lease_end(), server_lease_expiry);
  acknowledge_revokes(client);
  keep_renewing(3s);
  ASSERT_EQ(clients[client].get_all<Revoke>().size(), 1U);
  EXPECT_THAT(clients[client].get_last<Revoke>().keys, ElementsAre(get_key(file)));
  EXPECT_FALSE(server->get_ownership_cache().find_ownership(file));
  EXPECT_TRUE(server->get_ownership_cache().find_ownership(remote_file));
}

TEST_F(LeaseTest, ReassertsAKeyThatIsStillBeingRevoked) {
  const TimePoint renewal_time = get_time();
  recall(file);
  advance_time(800ms);
  elect_leader(first_shard);
  EXPECT_THAT(reassertions.at(0).keys, ElementsAre(get_key(file)));
  const std::uint64_t recall_id = recall(file);
  advance_time(2s);
  EXPECT_EQ(completion_times.at(recall_id), renewal_time + add_drift(lease_duration));
}

TEST_F(LeaseTest, ReportsTheRemainingLeaseOfAnEarlierIncarnation) {
  advance_time(500ms);
  elect_leader(first_shard);
  advance_time(2s);
  elect_leader(first_shard);
  EXPECT_EQ(reassertions.at(0).earlier_incarnation_lease, add_drift(lease_duration) - 500ms);
  EXPECT_EQ(reassertions.at(1).earlier_incarnation_lease, Duration{});
}

TEST_F(LeaseTest, DropsCachedValuesThatANewAuthorityDoesNotKeep) {
  keeps_reasserted = false;
  elect_leader(first_shard);
  EXPECT_FALSE(server->get_ownership_cache().find_ownership(file));
  advance_time(1ms);
  EXPECT_THAT(clients[client].get_last<Revoke>().keys, ElementsAre(get_key(file)));
}

TEST_F(LeaseTest, WaitsForClientsWhenARecallPrecedesTheSweepOfADiscardedCachedValue) {
  ++lease_epoch;
  read_ownership(client, directory);
  EXPECT_FALSE(server->get_ownership_cache().find_ownership(file));
  const std::uint64_t recall_id = recall(file);
  EXPECT_FALSE(completion_times.contains(recall_id));
  acknowledge_revokes(client);
  EXPECT_TRUE(completion_times.contains(recall_id));
}

TEST_F(LeaseTest, CountsADiscardedCachedValueInLeasesAndReassertionsUntilItsSweep) {
  const TimePoint server_lease_expiry = get_time() + subtract_drift(lease_duration);
  advance_time(100ms);
  ++lease_epoch;
  read_ownership(client, directory);
  renew(client);
  EXPECT_EQ(clients[client].get_lease_end(), server_lease_expiry);
  elect_leader(first_shard);
  EXPECT_THAT(reassertions.at(0).keys, testing::Contains(get_key(file)));
}

TEST_F(LeaseTest, LimitsALeaseByEveryUnacknowledgedRevokeAndExtendsItOnAcknowledgement) {
  const TimePoint server_lease_expiry = get_time() + subtract_drift(lease_duration);
  read_ownership(client, remote_file);
  failed_shards = {first_shard};
  keep_renewing(400ms);
  recall(remote_file);
  recall(file);
  renew(client);
  EXPECT_EQ(clients[client].get_lease_end(), server_lease_expiry);
  acknowledge_revokes(client);
  EXPECT_EQ(clients[client].get_lease_end(), get_time() + lease_duration);
}

TEST_F(LeaseTest, RejectsAGrantOfAnOlderTermAfterAReassertion) {
  start_call(client, ReadCall{{}, {directory}, {Groups::ownership}});
  const ReceivedRequest request = take_request();
  const ShardReadResult old_result = make_read_result(request, directory);
  elect_leader(first_shard);
  send_reply(request, old_result);
  settle();
  EXPECT_EQ(get_last_value(client).granted, Groups::none);
  EXPECT_FALSE(server->get_ownership_cache().find_ownership(directory));
}

TEST_F(LeaseTest, ServesARetainedCachedValueWithoutGrantsUntilTheFinalRecall) {
  recall(file, true);
  acknowledge_revokes(client);
  failed_shards = {first_shard};
  start_call(client, ReadCall{{}, {file}, {Groups::ownership}});
  EXPECT_TRUE(requests.empty());
  EXPECT_EQ(get_last_value(client).granted, Groups::none);
  EXPECT_TRUE(server->get_ownership_cache().find_ownership(file));
  recall(file);
  EXPECT_FALSE(server->get_ownership_cache().find_ownership(file));
}

TEST_F(LeaseTest, GrantsARetainedCachedValueAgainIfNoFinalRecallComes) {
  recall(file, true);
  acknowledge_revokes(client);
  keep_renewing(2 * lease_duration);
  EXPECT_EQ(read_ownership(client, file), Groups::ownership);
}

TEST_F(LeaseTest, EvictsTheLeastRecentlyUsedCachedValueByRevoking) {
  restart_server({.holder = {.max_cached_value_count = 2}});
  connect(client);
  for (const std::uint64_t index : {0, 1, 0, 2}) read_ownership(client, make_file(index));
  EXPECT_THAT(clients[client].get_last<Revoke>().keys, ElementsAre(get_key(make_file(1))));
  EXPECT_FALSE(completion_times.contains(recall(make_file(1))));
}

TEST_F(LeaseTest, EvictsAtTheLimitOfClientGrants) {
  restart_server({.holder = {.max_client_grant_count = 2}});
  connect(client);
  for (const std::uint64_t index : {0, 1}) read_ownership(client, make_file(index));
  EXPECT_EQ(read_ownership(client, make_file(2)), Groups::none);
  advance_time(1ms);
  EXPECT_THAT(clients[client].get_last<Revoke>().keys, ElementsAre(get_key(make_file(0))));
  EXPECT_EQ(read_ownership(client, make_file(2)), Groups::ownership);
}

TEST_F(LeaseTest, SendsARevokeStormInBatchesThatDoNotDelayAnotherKey) {
  constexpr std::uint64_t holder_count = 5000;
  for (std::uint64_t number = 2; number < 2 + holder_count; ++number) {
    connect(ConnectionId{number});
    read_ownership(ConnectionId{number}, directory);
  }
  const std::uint64_t storm_id = queue_recall(directory);
  queue_recall(file);
  advance_time(10ms);
  std::map<std::size_t, std::size_t> frame_counts;  // By flush.
  for (const auto& [connection, flush] : last_frame_flush_counts) ++frame_counts[flush];
  EXPECT_EQ(last_frame_flush_counts[client], frame_counts.begin()->first);
  for (const auto& [flush, frame_count] : frame_counts) EXPECT_LT(frame_count, 300U);
  for (std::uint64_t number = 2; number < 2 + holder_count; ++number) {
    ASSERT_FALSE(completion_times.contains(storm_id));
    acknowledge_revokes(ConnectionId{number});
  }
  EXPECT_TRUE(completion_times.contains(storm_id));
}

TEST_F(LeaseTest, RevokesTheGrantsOfADiscardedShardInSeveralSweeps) {
  constexpr std::uint64_t key_count = 10'000;
  for (std::uint64_t index = 1; index < key_count; ++index) {
    start_call(client, ReadCall{{}, {make_file(index)}, {Groups::ownership}});
    answer_read(make_file(index));
  }
  keeps_reasserted = false;
  elect_leader(first_shard);
  advance_time(10ms);
  std::size_t revoked_key_count = 0;
  for (const Revoke& revoke : clients[client].get_all<Revoke>()) {
    EXPECT_LE(revoke.keys.size(), 2048U);
    revoked_key_count += revoke.keys.size();
  }
  EXPECT_EQ(revoked_key_count, key_count);
}

}  // namespace
}  // namespace fieldlock
