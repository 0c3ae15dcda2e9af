// Scrubs whose cut meets unlinks that their last agent has or has not applied.

#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

/// Creates a file, renames it and unlinks it, with the names `index` and up, until `is_stopped`.
void repeat_unlink(ClientProcess& client, std::size_t index, const bool& is_stopped) {
  if (is_stopped) return;
  const std::string old_path = fmt::format("/d/old{}", index);
  const std::string new_path = fmt::format("/d/new{}", index);
  client.execute(Create{old_path}, {{}, 30s}, [=, &client, &is_stopped](const HistoryRecord& /*creation*/) {
    client.execute(
        Rename{old_path, new_path}, {{}, 30s}, [=, &client, &is_stopped](const HistoryRecord& /*rename*/) {
          client.execute(Unlink{new_path}, {{}, 30s}, [=, &client, &is_stopped](const HistoryRecord& unlink) {
            EXPECT_TRUE(unlink.result);
            repeat_unlink(client, index + 1, is_stopped);
          });
        });
  });
}

TEST(StagedUnlinkTest, ACutHasANameExactlyIfItHasItsInode) {
  bool is_stopped = false;
  Configuration configuration = OperatedCluster::make_configuration(3, 3);
  configuration.node.authority.transactions.min_last_agent_transaction_count = 0;
  configuration.node.authority.transactions.min_last_agent_loop_delay = 0us;
  OperatedCluster cluster{1, configuration};
  ASSERT_TRUE(cluster.execute(Mkdir{"/d", 0777, 8, 3}));
  ClientProcess& client = cluster.clients.front();
  client.run_after(0s, [&] {
    for (std::size_t worker = 0; worker < 16; ++worker) repeat_unlink(client, worker * 1'000'000, is_stopped);
  });
  for (int scrub_count = 0; scrub_count < 12; ++scrub_count) {
    cluster.world.run_for(20ms);
    const OrError<ScrubReport> report = cluster.run_scrub();
    ASSERT_TRUE(report) << report.error();
    EXPECT_EQ(OperatedCluster::get_kinds(*report), std::vector<std::string>{});
  }
  is_stopped = true;
  EXPECT_EQ(cluster.expect_exact_tree().file_count, 0);
  EXPECT_GT(cluster.world.get_counters().get("txn.committed_by_last_agent"), 0);
}

}  // namespace
}  // namespace fieldlock::simulation
