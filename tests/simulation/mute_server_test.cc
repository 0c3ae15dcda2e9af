#include <gtest/gtest.h>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class MuteServerTest : public testing::Test, public DirectedCluster {};

// tests/reproductions/session_stays_on_mute_server.py
TEST_F(MuteServerTest, ASessionLeavesAServerThatItsPeersDoNotHear) {
  options.cluster_map = {3, 3, 1};
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client(ServerId{2});
  ASSERT_TRUE(execute(client, Create{"/first"}).result);
  ASSERT_EQ(client.get_server(), ServerId{2});
  network.block(2, 0);
  network.block(2, 1);
  const HistoryRecord record = execute(client, Create{"/second"});
  EXPECT_TRUE(record.result);
  EXPECT_NE(client.get_server(), ServerId{2});
  // The peers report the silence within 700 ms, and the client needs two renewal intervals of 375 ms.
  EXPECT_LT(Duration{record.end_ns - record.start_ns} / 1ms, 1600);
}

}  // namespace
}  // namespace fieldlock::simulation
