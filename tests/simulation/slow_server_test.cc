#include <gtest/gtest.h>

#include <functional>

#include "simulation/loaded_cluster.h"
#include "simulation/scenario.h"

namespace fieldlock::simulation {
namespace {

/// Expects that service recovers while the fault of server 1 lasts, because that server alone is degraded.
void expect_degradation(Degradation degradation, const std::function<void(LoadedCluster&)>& start_fault) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    LoadedCluster cluster{seed, seed <= 2 ? 5U : 3U};
    const Service healthy = cluster.measure_service(LoadedCluster::measurement_duration);
    start_fault(cluster);
    cluster.expect_recovery(healthy);
    EXPECT_EQ(cluster.get_degradation(1), degradation);
    EXPECT_EQ(cluster.get_count("health.degraded"), 1);
    EXPECT_EQ(cluster.servers[1].get_led_shard_count(), 0);
    EXPECT_EQ(cluster.count_sessions(1), 0);
  }
}

void slow_down_links(LoadedCluster& cluster, const SlowLink& link) {
  for (std::size_t other = 0; other < cluster.servers.size(); ++other)
    cluster.network.set_slow_link(1, other, link);
}

TEST(SlowServerTest, ServiceRecoversBesideAServerThatRunsATenthOfTheTime) {
  expect_degradation(Degradation::slow_round_trips,
                     [](LoadedCluster& cluster) { cluster.cycle_pauses(1, 180ms, 200ms, 20s); });
}

TEST(SlowServerTest, ServiceRecoversBesideASlowProcessor) {
  expect_degradation(Degradation::slow_round_trips, [](LoadedCluster& cluster) {
    cluster.servers[1].set_cpu_cost({.per_iteration = 80ms});
  });
}

TEST(SlowServerTest, ServiceRecoversBesideSlowReads) {
  expect_degradation(Degradation::slow_reads,
                     [](LoadedCluster& cluster) { cluster.servers[1].set_read_delay(60ms); });
}

TEST(SlowServerTest, ServiceRecoversBesideHungReads) {
  expect_degradation(Degradation::slow_reads,
                     [](LoadedCluster& cluster) { cluster.servers[1].set_read_delay(1h); });
}

TEST(SlowServerTest, ServiceRecoversBesideHungSyncs) {
  expect_degradation(Degradation::slow_syncs,
                     [](LoadedCluster& cluster) { cluster.servers[1].stall_disk(1h); });
}

TEST(SlowServerTest, ServiceRecoversBesideAServerWithOnlySlowLinks) {
  expect_degradation(Degradation::slow_round_trips,
                     [](LoadedCluster& cluster) { slow_down_links(cluster, {.extra_latency = 50ms}); });
}

TEST(SlowServerTest, ServiceRecoversBesideAServerWithOnlyLossyLinks) {
  expect_degradation(Degradation::slow_round_trips,
                     [](LoadedCluster& cluster) { slow_down_links(cluster, {.packet_loss_percent = 10}); });
}

TEST(SlowServerTest, NoServerIsDegradedIfAllAreSlow) {
  LoadedCluster cluster{1};
  for (std::size_t index = 0; index < cluster.servers.size(); ++index) {
    cluster.servers[index].set_cpu_cost({.per_iteration = 30ms + (index * 15ms)});
    cluster.servers[index].set_read_delay(30ms + (index * 15ms));
  }
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.get_count("health.degraded"), 0);
}

TEST(SlowServerTest, OneLongPauseDegradesNoServer) {
  LoadedCluster cluster{1};
  cluster.servers[1].pause(8s);
  cluster.world.run_for(15s);
  EXPECT_EQ(cluster.get_count("health.degraded"), 0);
}

TEST(SlowServerTest, ADegradedServerStillVotes) {
  LoadedCluster cluster{1, 3};
  slow_down_links(cluster, {.extra_latency = 30ms});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.get_count("health.degraded") == 1; }, 10s));
  cluster.servers[0].crash(true);
  cluster.world.run_for(3s);
  EXPECT_GT(cluster.measure_service(2s).call_count, 20);
}

TEST(SlowServerTest, AtMostTheFailureToleranceIsDegraded) {
  DirectedCluster cluster;
  cluster.options.cluster_map = {7, 28, 1};
  ASSERT_TRUE(cluster.start_servers());
  for (const std::size_t index : {2, 3}) cluster.servers[index].set_cpu_cost({.per_iteration = 80ms});
  const auto count_degraded_servers = [&] {
    return std::ranges::count_if(cluster.servers, [](ServerProcess& server) {
      return server.get_status().degradation != Degradation::none;
    });
  };
  cluster.world.run_for(8s);
  EXPECT_FALSE(cluster.world.run_until([&] { return count_degraded_servers() != 1; }, 20s));
}

TEST(SlowServerTest, TheProbationDoublesAtEachRelapse) {
  LoadedCluster cluster{1, 3};
  const auto is_healthy = [&] { return cluster.get_degradation(1) == Degradation::none; };
  for (const Duration probation : {10s, 20s, 40s}) {
    slow_down_links(cluster, {.extra_latency = 50ms});
    ASSERT_TRUE(cluster.world.run_until(std::not_fn(is_healthy), 10s));
    cluster.network.heal();
    EXPECT_FALSE(cluster.world.run_until(is_healthy, probation));
    EXPECT_TRUE(cluster.world.run_until(is_healthy, 4s));
    EXPECT_TRUE(cluster.wait_until_balanced(10s));
    cluster.world.run_for(5s);
  }
}

TEST(SlowServerTest, AFlappingServerGetsItsShardsBackEverLater) {
  LoadedCluster cluster{1};
  cluster.cycle_pauses(1, 700ms, 4700ms, 60s);
  cluster.world.run_for(25s);
  const std::uint64_t election_count = cluster.get_count("raft.election_won");
  cluster.world.run_for(35s);
  // Without the backoff, each of 7 pauses moves both shards away and back.
  EXPECT_LE(cluster.get_count("raft.election_won") - election_count, 8);
  EXPECT_TRUE(cluster.wait_until_balanced(70s));
}

TEST(SlowServerTest, AnOperatorDemotesAServerAndEndsThat) {
  OperatorEndpoint endpoint;
  LoadedCluster cluster{2};
  const auto send_call = [&](const DemoteCall& call) {
    std::string frame;
    client::append_message(frame, Hello{protocol_version, ClientId{1}});
    client::append_message(frame, Call{1, 1000, call});
    cluster.network.send_to_server(
        cluster.network.connect(cluster.network.add_client(), endpoint, ServerId{1}), frame);
  };
  send_call({.is_demoted = true});
  EXPECT_LT(cluster.measure_service(15s).max_latency, 150ms);
  EXPECT_EQ(cluster.get_degradation(1), Degradation::demoted);
  EXPECT_EQ(cluster.servers[1].get_led_shard_count(), 0);
  EXPECT_EQ(cluster.count_sessions(1), 0);
  send_call({.is_demoted = false});
  EXPECT_TRUE(cluster.wait_until_balanced(5s));
}

}  // namespace
}  // namespace fieldlock::simulation
