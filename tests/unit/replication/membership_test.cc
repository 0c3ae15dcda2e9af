#include <gtest/gtest.h>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

class MembershipTest : public testing::Test {
 protected:
  void start_cluster(std::uint32_t server_count, std::size_t spare_server_count,
                     const PipelineOptions& pipeline = {}) {
    cluster_ = std::make_unique<ReplicatorCluster>(ClusterOptions{
        .cluster_map = {server_count, 16, get_max_failure_tolerance(server_count)},
        .replication = {.checkpoint_bytes = 4000, .checkpoint_interval = 1s, .pipeline = pipeline},
        .spare_server_count = spare_server_count});
    cluster_->set_load(50ms, 4);
    ASSERT_TRUE(cluster_->run_until_balanced(10s));
    cluster_->run_for(3s);
  }

  [[nodiscard]] const ClusterMap& get_map() const { return cluster_->get_environment().cluster_map; }

  void begin_change(MembershipChange change) {
    change.base_version = get_map().membership.version;
    ASSERT_TRUE(cluster_->run_until(
        [&] {
          cluster_->request_membership_change(change);
          return get_map().membership.version > change.base_version;
        },
        5s));
  }

  void complete_change(MembershipChange change) {
    begin_change(std::move(change));
    ASSERT_TRUE(cluster_->run_until_balanced(30s));
    cluster_->run_for(1s);
  }

  void expect_commit() {
    cluster_->run_for(2s);
    const std::size_t entry_count = cluster_->get_committed_entry_count(0);
    EXPECT_TRUE(cluster_->run_until(
        [&] { return cluster_->has_all_leases() && cluster_->get_committed_entry_count(0) > entry_count; },
        5s));
  }

  /// Revokes a certificate while each journal sync takes 700 ms, and the membership store of each server
  /// stalls for its element of `stall_durations`.
  std::uint64_t count_transfers_of_slow_revocation(const std::vector<Duration>& stall_durations) {
    start_cluster(3, 1);
    for (std::size_t server = 0; server < 3; ++server)
      cluster_->get_process(server).get_journal().get_device().get_options() = {700ms, 700ms};
    cluster_->run_for(5s);
    for (std::size_t server = 0; server < 3; ++server)
      cluster_->get_process(server).get_membership_store().get_device().stall(stall_durations.at(server));
    const std::uint64_t transfer_count = cluster_->get_count("raft.transfer_started");
    const MembershipChange change{.base_version = get_map().membership.version,
                                  .revoked_certificates = {CertificateSerial{7}}};
    EXPECT_TRUE(cluster_->run_until(
        [&] {
          cluster_->request_membership_change(change);
          return get_map().membership.is_revoked(CertificateSerial{7});
        },
        15s));
    cluster_->run_for(10s);
    return cluster_->get_count("raft.transfer_started") - transfer_count;
  }

  [[nodiscard]] ReplicatorCluster& get_cluster() { return *cluster_; }

 private:
  std::unique_ptr<ReplicatorCluster> cluster_;
};

TEST_F(MembershipTest, GrownClusterSurvivesLossOfSevenServers) {
  start_cluster(8, 9);
  complete_change({.added_servers = std::vector<ServerRecord>(8)});
  complete_change({.added_servers = {{}}, .removed_servers = {ServerId{3}}});
  EXPECT_EQ(get_map().failure_tolerance, 7);
  EXPECT_EQ(get_cluster().find_lease_holder(3), 16);
  EXPECT_EQ(get_cluster().get_count("raft.quorum_lost"), 0);
  for (std::size_t server = 0; server < 8; ++server) get_cluster().crash_server(server);
  expect_commit();
}

TEST_F(MembershipTest, SoleServerIsReplaced) {
  start_cluster(1, 1);
  complete_change({.added_servers = {{}}, .removed_servers = {ServerId{0}}});
  get_cluster().crash_server(0);
  expect_commit();
  get_cluster().expect_convergence();
}

TEST_F(MembershipTest, CrashedServerIsReplacedAndReturnsWithOldMembership) {
  start_cluster(3, 1);
  get_cluster().crash_server(0);
  complete_change({.added_servers = {{}}, .removed_servers = {ServerId{0}}});
  const std::uint64_t election_count = get_cluster().get_count("raft.election_started");
  get_cluster().start_server(0);
  expect_commit();
  EXPECT_TRUE(get_cluster().get_process(0).get_cluster_map() == get_map());
  EXPECT_EQ(get_cluster().get_count("raft.election_started"), election_count);
}

TEST_F(MembershipTest, ChangeProceedsWhileLearnersAreCaughtUpOnlyInTurn) {
  start_cluster(3, 2);
  get_cluster().set_load(1ms, 4);
  const auto stall_store = [&](std::size_t server) {
    get_cluster().get_process(server).get_store().get_device().stall(1400ms);
  };
  stall_store(4);
  begin_change({.added_servers = {{}, {}}});
  // The stalls overlap, so the backlog of one learner or the other always pauses its appends.
  for (std::size_t index = 0; index < 12 && get_map().membership.phase == MembershipPhase::learning;
       ++index) {
    stall_store(3 + (index % 2));
    get_cluster().run_for(900ms);
  }
  EXPECT_NE(get_map().membership.phase, MembershipPhase::learning);
}

// As tests/reproductions/hung_leader_blocks_removal.py. One of the servers leads the membership group.
TEST_F(MembershipTest, LeaderThatCannotWriteItsMembershipIsRemoved) {
  for (const std::uint32_t server_count : {3U, 4U, 6U}) {
    for (std::size_t server = 0; server < server_count; ++server) {
      SCOPED_TRACE(testing::Message{} << "server " << server << " of " << server_count);
      start_cluster(server_count, 1);
      get_cluster().get_process(server).get_membership_store().get_device().stall(1h);
      begin_change({.added_servers = {{}}, .removed_servers = {static_cast<ServerId>(server)}});
      ASSERT_TRUE(get_cluster().run_until(
          [&] { return get_map().membership.phase == MembershipPhase::stable; }, 30s));
      expect_commit();
      EXPECT_FALSE(get_cluster().get_process(server).get_replicator().is_participating());
    }
  }
}

TEST_F(MembershipTest, LeaderRegainsItsShardsAfterAStalledWriteOfItsMembership) {
  start_cluster(3, 1);
  get_cluster().get_process(1).get_membership_store().get_device().stall(10s);
  begin_change({.added_servers = {{}}});
  get_cluster().run_for(5s);
  for (std::size_t shard = 0; shard < 16; ++shard) EXPECT_NE(get_cluster().find_lease_holder(shard), 1);
  EXPECT_TRUE(get_cluster().run_until_balanced(30s));
  get_cluster().expect_convergence();
}

TEST_F(MembershipTest, AbsentLearnerKeepsOldVotersUntilItIsRemoved) {
  start_cluster(3, 2);
  get_cluster().crash_server(4);
  begin_change({.added_servers = {{}, {}}});
  get_cluster().run_for(10s);
  EXPECT_EQ(get_map().membership.phase, MembershipPhase::learning);
  expect_commit();
  complete_change({.removed_servers = {ServerId{4}}});
  EXPECT_EQ(get_map().get_active_server_count(), 4);
}

TEST_F(MembershipTest, InitialServersWithWipedDataFormNoSecondCluster) {
  start_cluster(3, 4);
  complete_change({.added_servers = std::vector<ServerRecord>(4)});
  for (std::size_t server = 0; server < 3; ++server) {
    get_cluster().crash_server(server);
    get_cluster().get_disk(server) = {.membership = get_map().membership};
    for (std::size_t other = 3; other < 7; ++other) get_cluster().block_link(other, server);
    get_cluster().start_server(server);
  }
  get_cluster().run_for(10s);
  expect_commit();
  get_cluster().heal_network();
  get_cluster().expect_convergence();
}

TEST_F(MembershipTest, FormerVotersEraseTheirCopies) {
  start_cluster(3, 3);
  complete_change({.added_servers = std::vector<ServerRecord>(3), .failure_tolerance = 1});
  get_cluster().expect_convergence();
  for (std::uint16_t server = 0; server < 6; ++server) {
    const auto& shards = get_cluster().get_disk(server).shards;
    const bool has_copy = shards.contains(ShardId{2}) && !shards.at(ShardId{2}).pairs.empty();
    EXPECT_EQ(has_copy, server >= 2 && server <= 4) << server;
  }
}

TEST_F(MembershipTest, DrainedServerResumes) {
  start_cluster(4, 1);
  complete_change({.drained_servers = {ServerId{1}}});
  for (std::size_t shard = 0; shard < 16; ++shard) EXPECT_NE(get_cluster().find_lease_holder(shard), 1);
  complete_change({.resumed_servers = {ServerId{1}}});
  EXPECT_EQ(get_cluster().find_lease_holder(3), 1);
  get_cluster().expect_convergence();
}

// As tests/reproductions/slow_commits_prevent_transfer.py and drain_starves_on_busy_disks.py.
TEST_F(MembershipTest, DrainCompletesAlthoughAllDisksAreSlow) {
  for (const Duration latency : {240ms, 350ms, 900ms}) {
    SCOPED_TRACE(latency / 1ms);
    start_cluster(4, 1);
    for (std::size_t server = 0; server < 4; ++server)
      get_cluster().get_process(server).get_journal().get_device().get_options() = {latency, latency * 6 / 5};
    get_cluster().run_for(2s);
    begin_change({.drained_servers = {ServerId{3}}});
    EXPECT_TRUE(
        get_cluster().run_until([&] { return get_map().membership.phase == MembershipPhase::stable; }, 30s));
    expect_commit();
  }
}

// As tests/reproductions/revocation_stalls_slow_cluster.py.
TEST_F(MembershipTest, ASlowMembershipWriteMovesNoShardToAnEquallySlowDisk) {
  EXPECT_EQ(count_transfers_of_slow_revocation({5s, 5s, 5s}), 0);
}

// Server 1 leads the membership group, so the other writes start when its write has ended.
TEST_F(MembershipTest, ASlowMembershipWriteMovesNoShardToASlowDiskThatFinishesFirst) {
  EXPECT_EQ(count_transfers_of_slow_revocation({7s, 4s, 8s}), 0);
}

TEST_F(MembershipTest, AHungMembershipWriteMovesShardsToSlowDisks) {
  EXPECT_GT(count_transfers_of_slow_revocation({1h, 4s, 4s}), 0);
}

// As tests/reproductions/revoke_refused_during_stuck_change.py.
TEST_F(MembershipTest, RevocationTakesAVersionInEveryPhase) {
  start_cluster(3, 3);
  begin_change({.added_servers = std::vector<ServerRecord>(3), .failure_tolerance = 1});
  for (const MembershipPhase phase : {MembershipPhase::joint, MembershipPhase::retiring}) {
    ASSERT_TRUE(get_cluster().run_until([&] { return get_map().membership.phase == phase; }, 30s));
    const CertificateSerial serial{std::to_underlying(phase)};
    begin_change({.revoked_certificates = {serial}});
    EXPECT_EQ(get_map().membership.phase, phase);
    EXPECT_TRUE(get_map().membership.is_revoked(serial));
  }
  ASSERT_TRUE(get_cluster().run_until_balanced(30s));
  expect_commit();
  get_cluster().expect_convergence();
}

// As tests/reproductions/revocations_starve_membership_change.py.
TEST_F(MembershipTest, ChangeCompletesDuringFrequentRevocations) {
  start_cluster(3, 1);
  begin_change({.added_servers = {{}}, .removed_servers = {ServerId{2}}});
  for (std::uint64_t serial = 1; serial <= 60 && get_map().membership.phase != MembershipPhase::stable;
       ++serial) {
    get_cluster().request_membership_change(
        {.base_version = get_map().membership.version, .revoked_certificates = {CertificateSerial{serial}}});
    get_cluster().run_for(get_map().lease_duration / 2);
  }
  EXPECT_EQ(get_map().membership.phase, MembershipPhase::stable);
  EXPECT_GT(get_map().membership.revoked_certificates.size(), 2);
  expect_commit();
}

// As tests/reproductions/drain_with_server_down.py.
TEST_F(MembershipTest, ChangeWithoutATargetQuorumStaysAmendable) {
  start_cluster(3, 1);
  get_cluster().crash_server(2);
  begin_change({.drained_servers = {ServerId{1}}});
  get_cluster().run_for(10s);
  ASSERT_EQ(get_map().membership.phase, MembershipPhase::learning);
  expect_commit();
  complete_change({.resumed_servers = {ServerId{1}}, .removed_servers = {ServerId{2}}});
  expect_commit();
}

// As tests/reproductions/membership_starves_behind_slow_disk.py.
TEST_F(MembershipTest, ChangeCompletesBehindALearnerThatNeverCatchesUp) {
  start_cluster(3, 1);
  get_cluster().crash_server(2);
  get_cluster().get_process(3).get_journal().get_device().get_options() = {500ms, 600ms};
  begin_change({.added_servers = {{}}, .removed_servers = {ServerId{2}}});
  EXPECT_TRUE(
      get_cluster().run_until([&] { return get_map().membership.phase == MembershipPhase::stable; }, 30s));
  expect_commit();
}

// As tests/reproductions/grown_cluster_loses_one_disk.py.
TEST_F(MembershipTest, FormerSoleVoterWithLostDataAndMembershipWaitsForTheOthers) {
  start_cluster(1, 2);
  complete_change({.added_servers = {{}, {}}});
  get_cluster().crash_server(0);
  get_cluster().get_disk(0) = {.is_rebuilding = true};
  get_cluster().isolate_server(0);
  get_cluster().start_server(0);
  get_cluster().run_for(10s);
  EXPECT_FALSE(get_cluster().is_up(0));
  get_cluster().heal_network();
  get_cluster().expect_convergence();
}

// As tests/reproductions/sole_voter_skips_start_wait.py.
TEST_F(MembershipTest, SoleVoterLetsItsPromisesExpireAfterARestart) {
  start_cluster(1, 1);
  get_cluster().crash_server(0);
  get_cluster().start_server(0);
  get_cluster().run_for(RaftTiming::from_lease(get_map().lease_duration).promise_duration);
  EXPECT_FALSE(get_cluster().find_lease_holder(0));
  expect_commit();
}

TEST_F(MembershipTest, WritesSlowDownForLearnersThatTheTargetQuorumNeeds) {
  start_cluster(1, 2, {.max_message_bytes = 1000, .max_unacknowledged_bytes = 8000});
  get_cluster().set_load(2ms, 2);
  for (const std::size_t server : {1, 2})
    get_cluster().get_process(server).get_journal().get_device().get_options() = {200ms, 220ms};
  begin_change({.added_servers = {{}, {}}});
  for (int count = 0; count < 60 && get_map().membership.phase == MembershipPhase::learning; ++count) {
    const std::size_t entry_count = get_cluster().get_committed_entry_count(0);
    get_cluster().run_for(1s);
    EXPECT_GT(get_cluster().get_committed_entry_count(0), entry_count);
  }
  EXPECT_NE(get_map().membership.phase, MembershipPhase::learning);
}

}  // namespace
}  // namespace fieldlock
