#include <gtest/gtest.h>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

bool has_reported_damage(ReplicatorCluster& cluster, std::size_t server) {
  return cluster.get_process(server).get_store().has_reported_damage();
}

TEST(DamageRestartTest, ServersWithDamageRestartOneAtATime) {
  ReplicatorCluster cluster{{}};
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  for (std::size_t server = 0; server < 3; ++server)
    cluster.get_process(server).get_store().inject_deferred_damage();
  for (std::size_t server = 0; server < 3; ++server) {
    ASSERT_TRUE(cluster.run_until([&] { return has_reported_damage(cluster, server); }, 10s));
    cluster.crash_server(server);
    cluster.run_for(20s);
    EXPECT_TRUE(cluster.has_all_leases());
    for (std::size_t other = server + 1; other < 3; ++other)
      EXPECT_FALSE(has_reported_damage(cluster, other));
    cluster.start_server(server);
  }
  cluster.expect_convergence();
}

TEST(DamageRestartTest, AServerWaitsForAPeerThatIsDown) {
  ReplicatorCluster cluster{{}};
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  cluster.crash_server(2);
  cluster.get_process(0).get_store().inject_deferred_damage();
  EXPECT_FALSE(cluster.run_until([&] { return has_reported_damage(cluster, 0); }, 20s));
  cluster.start_server(2);
  EXPECT_TRUE(cluster.run_until([&] { return has_reported_damage(cluster, 0); }, 10s));
  EXPECT_TRUE(cluster.is_confirmed(2));
}

TEST(DamageRestartTest, ASoleVoterWaitsForNoPeer) {
  ReplicatorCluster cluster{{.cluster_map = {.server_count = 1, .shard_count = 3, .failure_tolerance = 0}}};
  ASSERT_TRUE(cluster.run_until_balanced(10s));
  cluster.get_process(0).get_store().inject_deferred_damage();
  EXPECT_TRUE(cluster.run_until([&] { return has_reported_damage(cluster, 0); }, 10s));
}

}  // namespace
}  // namespace fieldlock
