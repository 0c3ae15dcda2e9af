// Scrubs whose cut meets unlinks that their last agent has or has not applied.

#include "simulation/maintenance/operated_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr std::size_t file_count = 2000;
constexpr std::size_t worker_count = 16;

/// Runs `make_request` for one worker's indexes from `index` on, one at a time.
void run_sequence(ClientProcess& client, std::size_t index, std::size_t& finished_count, auto make_request) {
  if (index >= file_count) return;
  client.execute(make_request(index), {{}, 30s}, [=, &client, &finished_count](const HistoryRecord& record) {
    EXPECT_TRUE(record.result);
    ++finished_count;
    run_sequence(client, index + worker_count, finished_count, make_request);
  });
}

std::string get_path(std::string_view prefix, std::size_t index) {
  return fmt::format("/d/{}{}", prefix, index);
}

TEST(StagedUnlinkTest, ACutHasANameExactlyIfItHasItsInode) {
  std::size_t finished_count = 0;
  Configuration configuration = OperatedCluster::make_configuration(3, 3);
  configuration.node.authority.transactions.min_last_agent_transaction_count = 0;
  configuration.node.authority.transactions.min_last_agent_loop_delay = 0us;
  OperatedCluster cluster{1, configuration};
  ASSERT_TRUE(cluster.execute(Mkdir{"/d", 0777, 8, 3}));
  ClientProcess& client = cluster.clients.front();
  const auto start_workers = [&](auto make_request) {
    finished_count = 0;
    client.run_after(0s, [&, make_request] {
      for (std::size_t worker = 0; worker < worker_count; ++worker)
        run_sequence(client, worker, finished_count, make_request);
    });
  };
  const auto is_finished = [&] { return finished_count == file_count; };
  start_workers([](std::size_t index) { return Create{get_path("old", index)}; });
  ASSERT_TRUE(cluster.world.run_until(is_finished, 30s));
  start_workers([](std::size_t index) { return Rename{get_path("old", index), get_path("new", index)}; });
  ASSERT_TRUE(cluster.world.run_until(is_finished, 30s));
  start_workers([](std::size_t index) { return Unlink{get_path("new", index)}; });
  std::uint64_t decided_count = 0;
  while (!is_finished()) {
    const OrError<ScrubReport> report = cluster.run_scrub();
    ASSERT_TRUE(report) << report.error();
    EXPECT_EQ(OperatedCluster::get_kinds(*report), std::vector<std::string>{});
    decided_count += report->decided_transaction_count;
  }
  EXPECT_GT(decided_count, 0);
  EXPECT_EQ(cluster.expect_exact_tree().file_count, 0);
  EXPECT_GT(cluster.world.get_counters().get("txn.committed_by_last_agent"), file_count / 2);
}

}  // namespace
}  // namespace fieldlock::simulation
