#include <gtest/gtest.h>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class CurrentDiskTest : public testing::Test, public DirectedCluster {};

TEST_F(CurrentDiskTest, AVoterWhoseDiskPredatesItsMembershipIsUpOnlyWithItsShards) {
  options.cluster_map = {3, 12, 1};
  ASSERT_TRUE(start_servers(1));
  ServerProcess& added = servers.back();
  const SimulatedDisk old_disk = added.get_disk();
  const auto is_voter = [&] {
    const ClusterMap& map = added.get_cluster_map();
    return map.membership.phase == MembershipPhase::stable && map.is_active(added.get_id());
  };
  while (!is_voter()) {
    const MembershipChange change = draw_membership_change(added.get_cluster_map().get_membership(),
                                                           servers.size(), 1, random.draw_seed());
    for (ServerProcess& server : servers) server.request_membership_change(change);
    world.run_for(10s);
  }

  for (const SimulatedDisk& disk : {old_disk, SimulatedDisk{}}) {
    added.crash(true);
    added.get_disk() = disk;
    for (Network::Host host = 0; host < 3; ++host) network.block(host, 3);
    added.start();
    EXPECT_FALSE(world.run_until([&] { return added.is_up(); }, 5s));
    network.heal();
    ASSERT_TRUE(wait_until_up());
    EXPECT_TRUE(is_voter());
  }
}

}  // namespace
}  // namespace fieldlock::simulation
