#include <gtest/gtest.h>

#include "simulation/loaded_cluster.h"

namespace fieldlock::simulation {
namespace {

TEST(PlannedRestartTest, NoCallWaitsForAnElectionOrALease) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    LoadedCluster cluster{seed, seed <= 4 ? 5U : 3U};
    ServerProcess& server = cluster.servers.at(seed % cluster.servers.size());
    server.stop();
    EXPECT_LT(cluster.measure_service(500ms).max_latency, 150ms);
    EXPECT_FALSE(server.is_running());
    // Every session server has cached the directory's mode.
    const HistoryRecord record = cluster.execute(cluster.clients.front(), Chmod{"/d", 0775});
    EXPECT_TRUE(record.result);
    EXPECT_LT(Duration{record.end_ns - record.start_ns}, 150ms);
    server.start();
    EXPECT_LT(cluster.measure_service(5s).max_latency, 150ms);
    EXPECT_TRUE(cluster.wait_until_balanced(0s));
    EXPECT_EQ(cluster.get_count("client.failover"), 0);
  }
}

TEST(PlannedRestartTest, APinnedSessionMovesToo) {
  DirectedCluster cluster;
  cluster.options.cluster_map = {3, 3, 1};
  ASSERT_TRUE(cluster.start_servers());
  ClientProcess& client = cluster.add_client(ServerId{1});
  ASSERT_TRUE(cluster.execute(client, Create{"/f"}).result);
  cluster.servers[1].stop();
  cluster.world.run_for(500ms);
  EXPECT_EQ(cluster.world.get_counters().get("client.moved"), 1);
  EXPECT_EQ(cluster.world.get_counters().get("client.failover"), 0);
}

TEST(PlannedRestartTest, TheGrantsOfAPausedClientAreNotReleased) {
  DirectedCluster cluster;
  cluster.options.cluster_map = {3, 3, 1, 20s};
  ASSERT_TRUE(cluster.start_servers());
  ClientProcess& writer = cluster.add_client(ServerId{0});
  ClientProcess& holder = cluster.add_client(ServerId{1});
  ASSERT_TRUE(cluster.execute(writer, Create{"/f"}).result);
  for (int count = 0; count < 4; ++count) cluster.execute(holder, Stat{"/f"});
  ASSERT_TRUE(std::get<StatReply>(cluster.execute(holder, Stat{"/f"}).result.value()).is_cached);
  holder.pause(1min);
  cluster.servers[1].stop();
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.servers[1].is_running(); }, 4s));
  const HistoryRecord record = cluster.execute(writer, Chmod{"/f", 0600});
  EXPECT_TRUE(record.result);
  EXPECT_GT(Duration{record.end_ns - record.start_ns}, 10s);
}

TEST(PlannedRestartTest, ServersThatStopTogetherDoNotWaitForEachOther) {
  LoadedCluster cluster{1};
  for (ServerProcess& server : cluster.servers) server.stop();
  EXPECT_TRUE(cluster.world.run_until(
      [&] { return std::ranges::none_of(cluster.servers, &Process::is_running); }, 500ms));
}

}  // namespace
}  // namespace fieldlock::simulation
