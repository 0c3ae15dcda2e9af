// Reads that wait at an authority when their deadline passes or their caller is gone.

#include <gtest/gtest.h>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr std::uint64_t listing_count = 6;

/// Server 0 is the authority. It runs one listing at a time, and its store is stalled.
class AbandonedReadTest : public testing::Test, public DirectedCluster {
 protected:
  void SetUp() override {
    options.cluster_map = {3, 1, 1};
    options.authority.max_read_bytes = 1;
    ASSERT_TRUE(start_servers());
    ASSERT_TRUE(execute(add_client(ServerId{1}), Create{"/f"}).result);
    ASSERT_EQ(servers[0].get_led_shard_count(), 1U);
  }

  void start_listings(std::chrono::milliseconds timeout) {
    servers[0].stall_store(3s);
    ClientProcess& client = clients.front();
    client.run_after(1ms, [this, &client, timeout] {
      for (std::uint64_t index = 0; index < listing_count; ++index) {
        client.execute(List{{root_inode}}, {{}, timeout},
                       [this](const HistoryRecord& record) { success_count += record.result ? 1 : 0; });
      }
    });
    world.run_for(50ms);
  }

  std::uint64_t get_dropped_count() { return world.get_counters().get("shard.read_dropped"); }

  std::uint64_t success_count = 0;
};

TEST_F(AbandonedReadTest, ReadsAreDroppedAtTheirDeadline) {
  start_listings(300ms);
  world.run_for(200ms);
  EXPECT_EQ(get_dropped_count(), 0);
  world.run_for(200ms);
  EXPECT_EQ(get_dropped_count(), listing_count);
  EXPECT_TRUE(execute(clients.front(), List{{root_inode}}).result);
}

TEST_F(AbandonedReadTest, ReadsOfAKilledClientAreDropped) {
  start_listings(600s);
  clients.front().crash();
  world.run_for(50ms);
  EXPECT_EQ(get_dropped_count(), listing_count);
}

TEST_F(AbandonedReadTest, ReadsOfAFailedSessionServerAreDropped) {
  start_listings(600s);
  clients.front().crash();
  servers[1].crash(true);
  world.run_for(1200ms);
  EXPECT_EQ(get_dropped_count(), listing_count);
}

TEST_F(AbandonedReadTest, ReadsThatAreDroppedWhileTheirServerIsPausedAreResent) {
  start_listings(600s);
  clients.front().pause(1500ms);
  servers[1].pause(1500ms);
  world.run_for(10s);
  EXPECT_GE(get_dropped_count(), listing_count);
  EXPECT_EQ(world.get_counters().get("router.dropped_read_resent"), listing_count);
  EXPECT_EQ(success_count, listing_count);
}

}  // namespace
}  // namespace fieldlock::simulation
