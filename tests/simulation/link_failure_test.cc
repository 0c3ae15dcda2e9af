#include "simulation/slow_cluster.h"

namespace fieldlock::simulation {
namespace {

/// Calls through every server in turn for 6 s. Each call must end within 3 s, and the totals must become
/// exact.
void expect_service(SlowCluster& cluster, InodeId directory) {
  std::uint64_t file_count = 0;
  for (const Duration end = cluster.world.get_time() + 6s; cluster.world.get_time() < end; ++file_count) {
    const auto execute_in_time = [&](auto request) {
      const Duration start_time = cluster.world.get_time();
      cluster.execute_call(std::move(request), file_count % SlowCluster::server_count);
      EXPECT_LT(cluster.world.get_time() - start_time, 3s);
    };
    const std::string name = std::to_string(file_count);
    execute_in_time(Create{{directory, "new" + name}});
    execute_in_time(Rename{{directory, "new" + name}, {directory, name}});
    execute_in_time(Stat{directory});
    execute_in_time(Chmod{directory, file_count % 2 == 0 ? 0755U : 0775U});
  }
  cluster.world.run_for(1s);
  for (std::size_t index = 0; index < SlowCluster::server_count; ++index)
    EXPECT_EQ(cluster.execute_call(Totals{"/"}, index).totals.file_count, file_count);
  EXPECT_GE(cluster.world.get_counters().get("mesh.link_failed"), 2U);
}

InodeId create_spread_directory(SlowCluster& cluster) {
  return cluster.execute_call(Mkdir{"/spread", 0755, 8, SlowCluster::server_count}).inode;
}

TEST(LinkFailure, CallsResumeWhicheverLinkOrDirectionIsCut) {
  std::uint64_t seed = 0;
  for (Network::Host first = 0; first < SlowCluster::server_count; ++first) {
    for (Network::Host second = 0; second < first; ++second) {
      SCOPED_TRACE(++seed);
      SlowCluster cluster{seed};
      cluster.start_servers();
      const InodeId directory = create_spread_directory(cluster);
      if (seed % 3 != 0) cluster.network.block(first, second);
      if (seed % 3 != 1) cluster.network.block(second, first);
      expect_service(cluster, directory);
    }
  }
}

TEST(LinkFailure, AClusterStartsWhenItsLinksFormALine) {
  SlowCluster cluster{1};
  for (Network::Host first = 0; first < SlowCluster::server_count; ++first) {
    for (Network::Host second = first + 2; second < SlowCluster::server_count; ++second) {
      cluster.network.block(first, second);
      cluster.network.block(second, first);
    }
  }
  cluster.start_servers();
  expect_service(cluster, create_spread_directory(cluster));
}

}  // namespace
}  // namespace fieldlock::simulation
