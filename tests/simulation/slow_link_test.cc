#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/loaded_cluster.h"

namespace fieldlock::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void expect_detour(const SlowLink& link) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    LoadedCluster cluster{seed, seed <= 2 ? 5U : 3U};
    const Service healthy = cluster.measure_service(LoadedCluster::measurement_duration);
    cluster.network.set_slow_link(1, 2, link);
    cluster.expect_recovery(healthy);
    EXPECT_THAT(cluster.servers[1].get_status().slow_link_servers, ElementsAre(ServerId{2}));
    EXPECT_THAT(cluster.servers[2].get_status().slow_link_servers, ElementsAre(ServerId{1}));
    EXPECT_EQ(cluster.get_count("mesh.slow_link_avoided"), 2);
    EXPECT_EQ(cluster.get_count("health.degraded"), 0);
    cluster.network.heal();
    cluster.world.run_for(7s);
    for (ServerProcess& server : cluster.servers)
      EXPECT_THAT(server.get_status().slow_link_servers, IsEmpty());
  }
}

TEST(SlowLinkTest, ServiceRecoversBesideADelayedLink) { expect_detour({.extra_latency = 50ms}); }

TEST(SlowLinkTest, ServiceRecoversBesideALossyLink) { expect_detour({.packet_loss_percent = 5}); }

TEST(SlowLinkTest, ASlowServerIsNoSlowLink) {
  LoadedCluster cluster{1};
  cluster.cycle_pauses(1, 180ms, 200ms, 20s);
  cluster.servers[3].set_cpu_cost({.per_iteration = 30ms});
  cluster.world.run_for(20s);
  EXPECT_GT(cluster.get_count("mesh.link_trial_started"), 0);
  EXPECT_EQ(cluster.get_count("mesh.slow_link_avoided"), 0);
}

TEST(SlowLinkTest, TheCrashOfTheRelayEndsItsDetourBeforeAnElection) {
  LoadedCluster cluster{1, 3};
  cluster.network.set_slow_link(1, 2, {.extra_latency = 20ms});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.get_count("mesh.slow_link_avoided") == 2; }, 10s));
  const std::uint64_t loss_count = cluster.get_count("replication.leadership_lost");
  cluster.servers[0].crash(true);
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.get_count("mesh.slow_link_used_again"), 2);
  EXPECT_EQ(cluster.get_count("replication.leadership_lost"), loss_count);
}

}  // namespace
}  // namespace fieldlock::simulation
