#include "server/locking/issuer/grant_table.h"

#include <gtest/gtest.h>

#include "server/locking/issuer/grant_admission.h"
#include "unit/locking/test_server.h"
#include "unit/state/fake_shard_log.h"

namespace fieldlock {
namespace {

constexpr Duration lease = 4s;
constexpr Peer local_peer{ServerId{0}, Incarnation{1}};
constexpr Peer remote_peer{ServerId{1}, Incarnation{2}};
constexpr std::size_t max_key_count = 4;

class GrantRecoveryTest : public testing::Test {
 protected:
  GrantRecoveryTest() { leases.start_recovery({local_peer, remote_peer}); }

  void receive(Peer peer, decltype(IssuerMessage::body) body) {
    leases.receive(peer, {ShardId{}, log.term, std::move(body)});
    scheduler.advance();
  }

  std::optional<ServerLease> renew_lease() { return leases.renew(local_peer, scheduler.get_time()); }

  GrantScope request_grant(const GrantKey& requested_key) {
    return grants.grant(requested_key, static_cast<HolderId>(renew_lease().value().epoch),
                        GrantScope::server);
  }

  /// Returns the recalls that local_peer has received since the last call.
  std::vector<Recall> take_recalls() {
    std::vector<Recall> recalls;
    for (const HolderMessage& message : server.take_messages<HolderMessage>()) {
      if (const auto* recall = std::get_if<Recall>(&message.body)) recalls.push_back(*recall);
    }
    return recalls;
  }

  void complete_recall(const Recall& recall) {
    receive(local_peer, RecallAcknowledgement{recall.recall_id, true});
  }

  const GrantKey key = GrantKey::for_group(InodeId{7}, Groups::ownership);
  TestServer server{{.server_count = 2, .lease_duration = lease}};
  ManualScheduler& scheduler = server.scheduler;
  FakeShardLog log{scheduler};
  GrantTable grants{server.context, ShardId{}, log, max_key_count};
  GrantAdmission admission{server.context, grants.get_locks()};
  HolderLeases& leases = grants.get_leases();
};

class GrantRecallTest : public GrantRecoveryTest {
 protected:
  GrantRecallTest() {
    for (const Peer peer : {local_peer, remote_peer}) receive(peer, Reassertion{});
    EXPECT_EQ(request_grant(key), GrantScope::clients);
  }
};

TEST_F(GrantRecoveryTest, WritesResumeOnceEveryServerHasReasserted) {
  EXPECT_FALSE(renew_lease());
  receive(local_peer, Reassertion{scheduler.get_time(), {key}});
  EXPECT_TRUE(renew_lease().value().keeps_reasserted);
  EXPECT_TRUE(grants.needs_recall(GrantKey{}));
  receive(remote_peer, Reassertion{});
  EXPECT_FALSE(grants.needs_recall(GrantKey{}));
  EXPECT_TRUE(grants.needs_recall(key));
}

TEST_F(GrantRecoveryTest, WritesWaitForEveryLoopOfOneIncarnation) {
  const Peer second_loop{remote_peer.server, remote_peer.incarnation, LoopId{1}};
  receive(local_peer, Reassertion{});
  for (int copy = 0; copy < 2; ++copy) receive(remote_peer, Reassertion{.loop_count = 2});
  receive({remote_peer.server, Incarnation{99}, LoopId{1}}, Reassertion{.loop_count = 2});
  EXPECT_TRUE(leases.is_recovering());
  EXPECT_TRUE(leases.renew(remote_peer, scheduler.get_time()));
  EXPECT_FALSE(leases.renew(second_loop, scheduler.get_time()));

  receive(second_loop, Reassertion{.sent_time = scheduler.get_time(), .keys = {key}, .loop_count = 2});
  EXPECT_FALSE(leases.is_recovering());
  EXPECT_TRUE(grants.needs_recall(key));
}

TEST_F(GrantRecoveryTest, OnlyAWriteThatPredatesTheRecoveryMayMeetAReassertedKey) {
  receive(local_peer, Reassertion{scheduler.get_time(), {key}});
  receive(remote_peer, Reassertion{});
  EXPECT_DEATH(grants.record_write(key), "after its grants have ended");
  grants.record_write(key, {}, true);
  EXPECT_TRUE(grants.needs_recall(key));
}

TEST_F(GrantRecallTest, AWriteToAGrantedKeyAborts) {
  EXPECT_DEATH(grants.record_write(key), "after its grants have ended");
  EXPECT_DEATH(grants.record_write(key, {}, true), "after its grants have ended");
}

TEST_F(GrantRecallTest, AbsentNamesThatAreReadInTurnAreAllAdmitted) {
  std::vector<GrantKey> names;
  while (names.size() < 2000) names.push_back(GrantKey::for_name(InodeId{7}, names.size()));
  const auto admit = [&](const GrantKey& name) { return admission.admit(name, true); };
  EXPECT_EQ(std::erase_if(names, admit), 0);
  for (int round = 0; round < 12; ++round) std::erase_if(names, admit);
  EXPECT_EQ(names.size(), 0);
}

TEST_F(GrantRecallTest, AfterAnUnlinkOnlyThatDirectorysNamesNeedASecondRead) {
  const auto admit = [&](std::uint64_t directory, std::uint64_t name_hash) {
    return admission.admit(GrantKey::for_name(InodeId{directory}, name_hash), false);
  };
  EXPECT_TRUE(admit(7, 1));
  admission.record_unlink(InodeId{7});
  EXPECT_TRUE(admit(8, 2));
  EXPECT_FALSE(admit(7, 2));
  EXPECT_TRUE(admit(7, 2));
  scheduler.advance(5s);
  EXPECT_TRUE(admit(7, 3));
}

TEST_F(GrantRecoveryTest, ASilentServerDelaysWritesUntilTheInheritedLeaseEnds) {
  receive(local_peer, Reassertion{});
  leases.receive(remote_peer, {ShardId{}, Term{1}, Reassertion{}});
  scheduler.advance(add_drift(lease) - 1ns);
  EXPECT_TRUE(grants.needs_recall(key));
  scheduler.advance(1ns);
  EXPECT_FALSE(grants.needs_recall(key));

  receive(remote_peer, Reassertion{scheduler.get_time(), {key}});
  EXPECT_FALSE(leases.renew(remote_peer, scheduler.get_time()).value().keeps_reasserted);
}

TEST_F(GrantRecoveryTest, AnotherProcessOfAServerDoesNotAnswerForTheRegisteredOne) {
  receive(local_peer, Reassertion{});
  receive({remote_peer.server, Incarnation{99}}, Reassertion{});
  scheduler.advance(add_drift(lease) - 1ns);
  EXPECT_TRUE(grants.needs_recall(key));
  scheduler.advance(1ns);
  EXPECT_FALSE(grants.needs_recall(key));
}

TEST_F(GrantRecoveryTest, OnlyRegisteredServersAreWaitedFor) {
  GrantTable other_grants{server.context, ShardId{}, log, max_key_count};
  other_grants.get_leases().start_recovery({local_peer});
  EXPECT_TRUE(other_grants.needs_recall(key));
  other_grants.get_leases().receive(local_peer, {ShardId{}, log.term, Reassertion{}});
  EXPECT_FALSE(other_grants.needs_recall(key));
}

TEST_F(GrantRecoveryTest, AKeyThatNoEarlierAuthorityCanHaveGrantedIsWrittenDuringRecovery) {
  const GrantKey name = GrantKey::for_name(InodeId{8}, 1);
  const GrantKey name_in_registered_directory = GrantKey::for_name(InodeId{9}, 1);
  grants.inherit_absent_names(name_in_registered_directory.inode);
  EXPECT_TRUE(grants.needs_recall(name));
  EXPECT_FALSE(grants.needs_recall(name, PriorValue::absent_name));
  EXPECT_TRUE(grants.needs_recall(name_in_registered_directory, PriorValue::absent_name));
  EXPECT_FALSE(grants.needs_recall(key, PriorValue::created_in_term));

  receive(local_peer, Reassertion{});
  ASSERT_EQ(request_grant(key), GrantScope::clients);
  EXPECT_TRUE(grants.needs_recall(key, PriorValue::created_in_term));
}

TEST_F(GrantRecoveryTest, ARestartedServerDelaysWritesForItsEarlierClients) {
  receive(local_peer, Reassertion{});
  receive(remote_peer, Reassertion{.earlier_incarnation_lease = 1s});
  scheduler.advance(add_drift(1s) - 1ns);
  EXPECT_TRUE(leases.is_recovering());
  scheduler.advance(100ms);
  EXPECT_FALSE(leases.is_recovering());
}

TEST_F(GrantRecallTest, ALeaseNestsInTheLeadersQuorumContact) {
  log.quorum_contact_age = 300ms;
  EXPECT_EQ(renew_lease().value().duration, lease - 300ms);
  log.has_lease = false;
  EXPECT_FALSE(renew_lease());
}

TEST_F(GrantRecallTest, ALowerBoundSurvivesOnlyTheWritesThatKeepItsPermissions) {
  grants.start_recall(key, true, 0750);
  complete_recall(take_recalls().at(0));
  const Recall invalidation = take_recalls().at(0);
  EXPECT_EQ(invalidation.kept_permissions, 0750);
  EXPECT_TRUE(grants.needs_recall(key, PriorValue::unknown, 0750));
  complete_recall(invalidation);
  EXPECT_FALSE(grants.needs_recall(key, PriorValue::unknown, 0750));
  EXPECT_FALSE(grants.needs_recall(key, PriorValue::unknown, 0755));
  EXPECT_TRUE(grants.needs_recall(key, PriorValue::unknown, 0700));
  EXPECT_TRUE(grants.needs_recall(key));

  grants.start_recall(key, true, 0700);
  const Recall narrower_invalidation = take_recalls().at(0);
  EXPECT_EQ(narrower_invalidation.kept_permissions, 0700);
  // A writer that joins the invalidation and keeps nothing needs another round.
  grants.start_recall(key, true);
  complete_recall(narrower_invalidation);
  const Recall last_invalidation = take_recalls().at(0);
  EXPECT_EQ(last_invalidation.kept_permissions, std::nullopt);
  complete_recall(last_invalidation);
  EXPECT_FALSE(grants.needs_recall(key));
}

TEST_F(GrantRecallTest, WritersShareOneRecallWhichEndsAtItsCompletion) {
  grants.start_recall(key, false);
  grants.start_recall(key, false);
  const StartedTask writer{grants.wait_for_recall(key)};
  const std::vector<Recall> recalls = take_recalls();
  ASSERT_EQ(recalls.size(), 1);
  EXPECT_EQ(request_grant(key), GrantScope::none);
  receive(local_peer, RecallAcknowledgement{recalls.front().recall_id, false});
  EXPECT_FALSE(writer.is_finished());

  complete_recall(recalls.front());
  EXPECT_TRUE(writer.is_finished());
  EXPECT_FALSE(grants.needs_recall(key));
  EXPECT_EQ(request_grant(key), GrantScope::none);
  grants.record_write(key);
  EXPECT_EQ(request_grant(key), GrantScope::clients);
}

TEST_F(GrantRecallTest, ARetainedCachedValueIsInvalidatedAfterItsClientsHaveReleased) {
  grants.start_recall(key, true);
  const Recall first_step = take_recalls().at(0);
  EXPECT_TRUE(first_step.retains_value);
  EXPECT_EQ(request_grant(key), GrantScope::server);

  complete_recall(first_step);
  const Recall invalidation = take_recalls().at(0);
  EXPECT_FALSE(invalidation.retains_value);
  EXPECT_EQ(request_grant(key), GrantScope::none);
  complete_recall(first_step);
  EXPECT_TRUE(grants.needs_recall(key));
  complete_recall(invalidation);
  EXPECT_FALSE(grants.needs_recall(key));
}

TEST_F(GrantRecallTest, RenewalsDoNotExtendALeaseBeyondAnUnacknowledgedRecall) {
  grants.start_recall(key, false);
  const StartedTask writer{grants.wait_for_recall(key)};
  scheduler.advance(1s);
  EXPECT_GT(take_recalls().size(), 1);
  const ServerLease limited_lease = renew_lease().value();
  EXPECT_EQ(limited_lease.duration, lease - 1s);
  scheduler.advance(lease - 1s);
  EXPECT_FALSE(writer.is_finished());
  scheduler.advance(100ms);
  EXPECT_TRUE(writer.is_finished());
  EXPECT_NE(renew_lease().value().epoch, limited_lease.epoch);
}

TEST_F(GrantRecallTest, AnAcknowledgedReceiptLetsTheHolderRenew) {
  grants.start_recall(key, false);
  receive(local_peer, RecallAcknowledgement{take_recalls().at(0).recall_id, false});
  scheduler.advance(1s);
  EXPECT_EQ(renew_lease().value().duration, lease);
}

TEST_F(GrantRecallTest, ARecalledKeyStaysSuspendedWhileTheWriterMayWaitForAnother) {
  grants.start_recall(key, false);
  complete_recall(take_recalls().at(0));
  scheduler.advance(add_drift(lease) + 100ms);
  EXPECT_EQ(request_grant(key), GrantScope::none);
  scheduler.advance(1s);
  EXPECT_EQ(request_grant(key), GrantScope::clients);
}

TEST_F(GrantRecallTest, AFrequentlyWrittenKeyIsGrantedOnlyToServersForAWhile) {
  grants.start_recall(key, false);
  complete_recall(take_recalls().at(0));
  grants.record_write(key);
  grants.record_write(key);
  EXPECT_EQ(request_grant(key), GrantScope::server);
  scheduler.advance(1s);
  EXPECT_EQ(request_grant(key), GrantScope::clients);
}

TEST_F(GrantRecallTest, AFragmentMoveRecallsOnlyTheNamesInItsRange) {
  const GrantKey kept_name = GrantKey::for_name(key.inode, (name_hash_end / 2) - 1);
  const GrantKey moved_name = GrantKey::for_name(key.inode, name_hash_end / 2);
  for (const GrantKey& name : {kept_name, moved_name}) ASSERT_EQ(request_grant(name), GrantScope::clients);
  const GrantTable::NameGrantBlock block{grants, key.inode};
  const StartedTask split{grants.recall_names(key.inode, {1, 1})};
  const std::vector<Recall> recalls = take_recalls();
  ASSERT_EQ(recalls.size(), 1);
  EXPECT_EQ(recalls.front().key, moved_name);
  EXPECT_EQ(request_grant(GrantKey::for_name(key.inode, name_hash_end - 1)), GrantScope::none);
  EXPECT_FALSE(split.is_finished());
  complete_recall(recalls.front());
  EXPECT_TRUE(split.is_finished());
}

TEST_F(GrantRecallTest, KeysThatAreBeingEvictedCauseNoFurtherEvictions) {
  for (std::uint64_t hash = 1; hash <= max_key_count; ++hash)
    ASSERT_EQ(request_grant(GrantKey::for_name(key.inode, hash)), GrantScope::clients);
  std::set<std::uint64_t> recall_ids;
  for (int count = 0; count < 5; ++count) {
    scheduler.advance(100ms);
    for (const Recall& recall : take_recalls()) recall_ids.insert(recall.recall_id);
  }
  EXPECT_EQ(recall_ids.size(), 1);

  const GrantKey new_key = GrantKey::for_name(key.inode, 0);
  EXPECT_FALSE(admission.admit(new_key, false));
  EXPECT_TRUE(admission.admit(new_key, false));
}

TEST_F(GrantRecallTest, AFullTableRefusesNewKeysAndEvictsByRecalling) {
  for (std::uint64_t hash = 1; hash < 2 * max_key_count; ++hash)
    ASSERT_EQ(request_grant(GrantKey::for_name(key.inode, hash)), GrantScope::clients);
  EXPECT_EQ(request_grant(GrantKey::for_name(key.inode, 0)), GrantScope::none);
  scheduler.advance(100ms);
  const std::vector<Recall> recalls = take_recalls();
  EXPECT_EQ(recalls.size(), max_key_count);
  for (const Recall& recall : recalls) complete_recall(recall);
  scheduler.advance(100ms);
  EXPECT_EQ(request_grant(GrantKey::for_name(key.inode, 0)), GrantScope::clients);
}

}  // namespace
}  // namespace fieldlock
