#include <gtest/gtest.h>

#include "common/protocol/request_epoch.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class RequestEpochTest : public testing::Test, public DirectedCluster {
 protected:
  void SetUp() override { options.cluster_map = {3, 3, 1}; }

  /// Returns the record of a create that was sent to the servers and got no answer.
  HistoryRecord run_unanswered_create(ClientProcess& client, const char* path) {
    for (Network::Host host = 0; host < servers.size(); ++host) network.block(host, client.get_host());
    HistoryRecord record = execute_concurrently(client, {Create{path}}, 200ms).front();
    network.heal();
    return record;
  }

  HistoryRecord run_resend(ClientProcess& client, const HistoryRecord& unknown) {
    std::optional<HistoryRecord> result;
    client.run_after(
        0s, [&] { client.resend(unknown, 10s, [&](const HistoryRecord& record) { result = record; }); });
    while (!result) world.run_for(1ms);
    return *result;
  }

  void restart_all_servers() {
    for (ServerProcess& server : servers) server.crash(true);
    for (ServerProcess& server : servers) server.start();
    ASSERT_TRUE(wait_until_up());
  }
};

// tests/reproductions/resend_refused_after_idle_restart.py
TEST_F(RequestEpochTest, AResendSucceedsAfterThePowerLossOfAnIdleCluster) {
  ASSERT_TRUE(start_servers());
  world.run_for(10min);
  ClientProcess& client = add_client();
  ASSERT_TRUE(execute(client, Stat{"/"}).result);
  for (ServerProcess& server : servers) server.crash(true);
  const HistoryRecord unknown = execute_concurrently(client, {Create{"/f"}}, 200ms).front();
  ASSERT_EQ(unknown.result.error().status, Status::unknown);
  for (ServerProcess& server : servers) server.start();
  ASSERT_TRUE(wait_until_up());
  EXPECT_TRUE(run_resend(client, unknown).result);
}

// tests/reproductions/result_expires_early_after_epoch_jump.py
TEST_F(RequestEpochTest, AResultOutlastsTwoRestartsOfAnIdleCluster) {
  ASSERT_TRUE(start_servers());
  world.run_for(450s);
  ClientProcess& early_client = add_client();
  ASSERT_TRUE(execute(early_client, Stat{"/"}).result);
  for (ServerProcess& server : servers) server.crash(true);
  const HistoryRecord interrupted = execute_concurrently(early_client, {Create{"/early"}}, 200ms).front();
  for (ServerProcess& server : servers) server.start();
  ASSERT_TRUE(wait_until_up());

  ClientProcess& client = add_client();
  ASSERT_TRUE(execute(client, Create{"/first"}).result);
  const HistoryRecord unknown = run_unanswered_create(client, "/f");
  ASSERT_EQ(unknown.result.error().status, Status::unknown);
  ASSERT_TRUE(run_resend(early_client, interrupted).result);
  restart_all_servers();
  world.run_for(14min);
  EXPECT_TRUE(run_resend(client, unknown).result);
}

// tests/reproductions/restart_expires_new_mutations.py
TEST_F(RequestEpochTest, AMutationDuringARestartGetsNoExpiredEpoch) {
  options.authority.results.retention_epoch_count = 100;
  ASSERT_TRUE(start_servers());
  ClientProcess& crashed_client = add_client();
  ASSERT_TRUE(execute(crashed_client, Create{"/expired"}).result);
  crashed_client.crash();
  world.run_for(3min);
  ASSERT_GT(world.get_counters().get("results.expired"), 0U);
  ClientProcess& client = add_client();
  ASSERT_TRUE(execute(client, Stat{"/"}).result);
  for (ServerProcess& server : servers) server.crash(false);
  servers[0].start();
  servers[1].start();
  ASSERT_FALSE(execute_concurrently(client, {Stat{"/absent"}}, 2s).front().result);
  const HistoryRecord unknown = execute_concurrently(client, {Create{{root_inode, "f"}}}, 2s).front();
  ASSERT_EQ(unknown.result.error().status, Status::unknown);
  servers[2].start();
  ASSERT_TRUE(wait_until_up());
  EXPECT_TRUE(run_resend(client, unknown).result);
}

TEST_F(RequestEpochTest, TheEpochStopsWithoutAQuorum) {
  ASSERT_TRUE(start_servers());
  const std::uint32_t epoch = servers[0].get_max_request_epoch();
  servers[1].crash(true);
  servers[2].crash(true);
  world.run_for(10min);
  EXPECT_LT(servers[0].get_max_request_epoch(), epoch + epoch_storage_interval);
  servers[1].start();
  servers[2].start();
  world.run_for(2min);
  EXPECT_GT(servers[0].get_max_request_epoch(), epoch + 100);
}

}  // namespace
}  // namespace fieldlock::simulation
