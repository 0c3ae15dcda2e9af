// All durations are simulated time.

#include <gtest/gtest.h>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

constexpr ClusterMap sixteen_servers{.server_count = 16, .shard_count = 64, .failure_tolerance = 7};
constexpr ClusterMap five_servers{.server_count = 5, .shard_count = 5, .failure_tolerance = 2};

bool has_other_lease_holder(ReplicatorCluster& cluster, std::size_t server) {
  return cluster.find_lease_holder(0).value_or(server) != server;
}

TEST(LeadershipTest, SingleServerCommitsAndRecovers) {
  ReplicatorCluster cluster{{.cluster_map = {}}};
  ASSERT_TRUE(cluster.run_until_balanced(
      RaftTiming::from_lease(ClusterMap{}.lease_duration).get_start_wait() + 500ms));
  cluster.set_load(10ms);
  cluster.run_for(1s);
  EXPECT_GE(cluster.get_committed_entry_count(0), 99);
  cluster.crash_server(0);
  cluster.start_server(0);
  cluster.expect_convergence();
}

TEST(LeadershipTest, PreferredServersWinFirstElectionsDespiteStaggeredStart) {
  ReplicatorCluster cluster{{.cluster_map = sixteen_servers}};
  for (std::size_t server = 0; server < 16; ++server) {
    cluster.crash_server(server);
    cluster.start_server(server);
    cluster.run_for(20ms);
  }
  ASSERT_TRUE(cluster.run_until_balanced(1400ms));
  EXPECT_EQ(cluster.get_count("raft.election_started"), 64);
  for (std::uint16_t shard = 0; shard < 64; ++shard) {
    cluster.run_for(1ms);
    const KnownLeader unknown{ServerId{16}};
    EXPECT_EQ(cluster.get_process(0).get_replicator().find_leader(ShardId{shard}).value_or(unknown).server,
              sixteen_servers.get_preferred_leader(ShardId{shard}));
  }
}

/// Starts a cluster whose every journal sync takes from `latency` to 1.2 times that, and then crashes a
/// leader.
void expect_elections_with_slow_syncs(const ClusterMap& cluster_map, Duration latency,
                                      std::size_t fast_server_count, std::uint64_t seed) {
  SCOPED_TRACE(testing::Message{} << cluster_map.server_count << " servers, " << fast_server_count
                                  << " fast, " << latency / 1ms << " ms, seed " << seed);
  ReplicatorCluster cluster{{.cluster_map = cluster_map, .seed = seed}};
  for (std::size_t server = fast_server_count; server < cluster_map.server_count; ++server)
    cluster.get_process(server).get_journal().get_device().get_options() = {latency, latency * 6 / 5};
  const auto has_all_leases = [&] { return cluster.has_all_leases(); };
  ASSERT_TRUE(cluster.run_until(has_all_leases, 30 * latency));
  cluster.set_load(latency / 2);
  cluster.run_for(10 * latency);
  cluster.crash_server(seed % cluster_map.server_count);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.run_until(has_all_leases, 30 * latency));
}

TEST(LeadershipTest, LeadersAreElectedAlthoughSyncsOutlastTheBallot) {
  for (const ClusterMap& cluster_map : {ClusterOptions{}.cluster_map, five_servers}) {
    for (const Duration latency : {1100ms, 4000ms}) {
      for (std::uint64_t seed = 1; seed <= 10; ++seed)
        expect_elections_with_slow_syncs(cluster_map, latency, seed % 2, seed);
    }
  }
}

TEST(LeadershipTest, NineOfSixteenServersServeSoonAfterSevenCrash) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    ReplicatorCluster cluster{{.cluster_map = sixteen_servers, .seed = seed}};
    ASSERT_TRUE(cluster.run_until_balanced(2s));
    cluster.set_load(3ms, 8);
    cluster.run_for(200ms);
    for (std::size_t index = 0; index < 7; ++index) cluster.crash_server(index * (seed % 2 + 1));
    EXPECT_TRUE(cluster.run_until([&] { return cluster.has_all_leases(); }, 800ms)) << "seed " << seed;
    for (std::size_t server = 0; server < 16; ++server) cluster.start_server(server);
    EXPECT_TRUE(cluster.run_until_balanced(3s));
  }
}

TEST(LeadershipTest, ShortPausesCauseNoElection) {
  ReplicatorCluster cluster{{.cluster_map = five_servers}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.set_load(10ms);
  for (std::size_t index = 0; index < 100; ++index) {
    cluster.pause_server(index * 3 % 5, 250ms);
    cluster.run_for(70ms);
  }
  EXPECT_EQ(cluster.get_count("raft.election_started"), 5);
}

TEST(LeadershipTest, RejoiningFollowerDoesNotDisturbLeader) {
  ReplicatorCluster cluster{{}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.isolate_server(2);
  cluster.run_for(5s);
  cluster.heal_network();
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  EXPECT_EQ(cluster.get_environment().histories[0].get_acquisition_count(), 1);
}

TEST(LeadershipTest, LeaderThatCannotReceiveIsReplaced) {
  ReplicatorCluster cluster{{.cluster_map = five_servers}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  for (std::size_t server = 1; server < 5; ++server) cluster.block_link(server, 0);
  EXPECT_TRUE(cluster.run_until([&] { return has_other_lease_holder(cluster, 0); }, 1500ms));
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_environment().histories[0].get_acquisition_count(), 2);
}

TEST(LeadershipTest, PreferredServerWithoutQuorumGetsNoTransfer) {
  ReplicatorCluster cluster{{.cluster_map = five_servers}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.isolate_server(0);
  ASSERT_TRUE(cluster.run_until([&] { return has_other_lease_holder(cluster, 0); }, 1s));
  const std::size_t successor = std::to_underlying(five_servers.get_voters(ShardId{0}).at(1));
  ASSERT_EQ(cluster.find_lease_holder(0), successor);
  cluster.heal_network();
  for (std::size_t server = 1; server < 5; ++server) {
    if (server != successor) cluster.block_link(0, server);
  }
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_count("raft.transfer_started"), 0);
}

TEST(LeadershipTest, LeaderWithStuckJournalTransfersAndReturns) {
  ReplicatorCluster cluster{{}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.set_load(10ms, 1);
  cluster.run_for(2s);
  cluster.get_process(0).get_journal().get_device().stall(5s);
  EXPECT_TRUE(cluster.run_until([&] { return has_other_lease_holder(cluster, 0); }, 600ms));
  cluster.run_for(4s);
  EXPECT_TRUE(has_other_lease_holder(cluster, 0));
  cluster.expect_convergence();
}

// As tests/reproductions/hung_leader_stays_beside_busy_disks.py.
TEST(LeadershipTest, LeaderWithHungJournalTransfersToASlowVoter) {
  ReplicatorCluster cluster{{}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.set_load(50ms, 1);
  for (std::size_t server = 0; server < 3; ++server)
    cluster.get_process(server).get_journal().get_device().get_options() = {350ms, 700ms};
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_count("replication.leadership_lost"), 0);
  cluster.get_process(0).get_journal().get_device().stall(1h);
  EXPECT_TRUE(cluster.run_until([&] { return has_other_lease_holder(cluster, 0); }, 15s));
}

// As tests/reproductions/disk_stall_postpones_election.py.
TEST(LeadershipTest, AStallThatHasEndedPostponesNoElection) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    ReplicatorCluster cluster{{.seed = seed}};
    ASSERT_TRUE(cluster.run_until_balanced(2s));
    cluster.run_for(2s);
    for (std::size_t server = 0; server < 3; ++server) cluster.isolate_server(server);
    cluster.get_process(0).get_journal().get_device().stall(60s);
    cluster.get_process(1).get_journal().get_device().stall(1h);
    cluster.set_load(50ms);
    cluster.run_for(3s);
    cluster.heal_network();
    cluster.run_for(57s);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.has_all_leases(); }, 5s));
  }
}

TEST(LeadershipTest, StallOfAllJournalsMovesNoLeadership) {
  ReplicatorCluster cluster{{}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.run_for(2s);
  for (std::size_t server = 0; server < 3; ++server)
    cluster.get_process(server).get_journal().get_device().stall(2s);
  cluster.set_load(10ms);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_count("replication.leadership_lost"), 0);
}

TEST(LeadershipTest, LazyFollowersReplaceCrashedEagerOnes) {
  ReplicatorCluster cluster{{.cluster_map = sixteen_servers}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.set_load(1ms, 1);
  cluster.run_for(500ms);
  std::vector<Duration>& latencies = cluster.get_environment().commit_latencies;
  latencies.clear();
  for (std::size_t server = 1; server <= 5; ++server) cluster.crash_server(server);
  cluster.run_for(300ms);
  EXPECT_LT(std::ranges::max(latencies), 10ms);
  EXPECT_GT(latencies.size(), 250);
  EXPECT_LE(cluster.get_count("raft.commit_hedged"), 3);
}

TEST(LeadershipTest, LazyFollowersCostFewFramesAndSyncs) {
  ReplicatorCluster cluster{{.cluster_map = sixteen_servers}};
  ASSERT_TRUE(cluster.run_until_balanced(2s));
  cluster.run_for(1s);
  const std::uint64_t initial_frame_count = cluster.get_count("test.frames");
  cluster.run_for(1s);
  const std::uint64_t idle_frame_count = cluster.get_count("test.frames") - initial_frame_count;
  EXPECT_LE(idle_frame_count, 16 * 15 * 2 * 11);
  cluster.set_load(1ms, 1);
  cluster.run_for(1s);
  const std::uint64_t added_frame_count =
      cluster.get_count("test.frames") - initial_frame_count - (2 * idle_frame_count);
  EXPECT_LT(added_frame_count, 20 * cluster.get_committed_entry_count(0));
  EXPECT_LT(cluster.get_process(14).get_journal().get_sync_count() * 4,
            cluster.get_process(1).get_journal().get_sync_count());
}

}  // namespace
}  // namespace fieldlock
