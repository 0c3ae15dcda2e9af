// All durations are simulated time.

#include <gtest/gtest.h>

#include "unit/replication/replicator_cluster.h"

namespace fieldlock {
namespace {

constexpr std::size_t server_count = 5;
constexpr std::size_t shard_count = 40;

class StoreStallTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.run_until_balanced(2s)); }

  void stall_store(std::size_t server, Duration duration) {
    cluster_.get_process(server).get_store().get_device().stall(duration);
  }

  std::size_t count_led_shards(std::size_t server) {
    std::size_t led_count = 0;
    for (std::size_t shard = 0; shard < shard_count; ++shard)
      led_count += cluster_.find_lease_holder(shard) == server ? 1 : 0;
    return led_count;
  }

  ReplicatorCluster cluster_{
      {.cluster_map = {.server_count = server_count, .shard_count = shard_count, .failure_tolerance = 2},
       .replication = {.checkpoint_bytes = 4000}}};
};

TEST_F(StoreStallTest, StoresThatRecoverOneAfterAnotherMoveNoLeadership) {
  for (std::size_t server = 0; server < server_count; ++server) stall_store(server, 7s + (1s * server));
  cluster_.set_load(50ms);
  cluster_.run_for(14s);
  EXPECT_EQ(cluster_.get_count("raft.transfer_started"), 0);
  cluster_.expect_convergence();
}

TEST_F(StoreStallTest, HealthyMinorityGetsNoLeadership) {
  for (std::size_t server = 1; server < server_count; ++server) stall_store(server, 15s);
  cluster_.set_load(50ms);
  cluster_.run_for(17s);
  EXPECT_EQ(cluster_.get_count("raft.transfer_started"), 0);
  cluster_.expect_convergence();
}

TEST_F(StoreStallTest, OnlyStalledServerTransfersOneShardPerPeerAndSecond) {
  stall_store(0, 12s);
  cluster_.set_load(50ms);
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_count("raft.transfer_started") > 0; }, 7s));
  cluster_.run_for(900ms);
  EXPECT_LE(cluster_.get_count("raft.transfer_started"), server_count - 1);
  cluster_.run_for(3s);
  EXPECT_EQ(count_led_shards(0), 0);
  EXPECT_TRUE(cluster_.run_until_balanced(10s));
  cluster_.expect_convergence();
}

}  // namespace
}  // namespace fieldlock
