// Stats and unlinks of files whose inode is on another shard than their name.

#include <gtest/gtest.h>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class RemoteInodeTest : public testing::Test, public DirectedCluster {
 protected:
  static constexpr std::uint32_t server_count = 5;
  static constexpr std::size_t file_count = 1500;

  void SetUp() override {
    options.cluster_map = {server_count, server_count, 2};
    ASSERT_TRUE(start_servers());
    ASSERT_TRUE(execute(add_client(), Mkdir{"/d", 0777, 16, server_count}).result);
    creations = run_for_all_files([](std::size_t index) { return Create{get_path("old", index)}; });
    run_for_all_files([](std::size_t index) { return SetSize{get_path("old", index), index + 1}; });
    run_for_all_files(
        [](std::size_t index) { return Rename{get_path("old", index), get_path("new", index)}; });
    world.run_for(1s);
  }

  void TearDown() override {
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
  }

  static std::string get_path(std::string_view prefix, std::size_t index) {
    return fmt::format("/d/{}{}", prefix, index);
  }

  std::vector<HistoryRecord> run_for_all_files(auto make_request) {
    std::vector<AnyRequest> requests;
    for (std::size_t index = 0; index < file_count; ++index) requests.emplace_back(make_request(index));
    std::vector<HistoryRecord> records = execute_concurrently(clients.front(), requests);
    for (const HistoryRecord& record : records) EXPECT_TRUE(record.result);
    return records;
  }

  /// A scan of this size exceeds the rate at which shards grant keys at their first read.
  void stat_all_files() {
    for (int pass = 0; pass < 3; ++pass) {
      run_for_all_files(
          [&](std::size_t index) { return Create{get_path(fmt::format("other{}-", pass), index)}; });
      run_for_all_files([&](std::size_t index) {
        return Stat{get_path(fmt::format("other{}-", pass), index), Groups::size};
      });
    }
    on_scan_started();
    std::uint64_t byte_count = 0;
    for (const HistoryRecord& record :
         run_for_all_files([](std::size_t index) { return Stat{get_path("new", index), Groups::simple}; }))
      byte_count += std::get<StatReply>(record.result.value()).attributes.size.value_or(SizeGroup{}).size;
    EXPECT_EQ(byte_count, file_count * (file_count + 1) / 2);
  }

  /// Runs `make_request` for the indexes from `index` on, with the stride `step`, one at a time.
  void run_sequence(ClientProcess& client, std::size_t index, std::size_t step, auto make_request) {
    if (index >= file_count) return;
    client.execute(make_request(index), {{}, 30s}, [=, this, &client](const HistoryRecord& record) {
      EXPECT_TRUE(record.result);
      ++finished_count;
      run_sequence(client, index + step, step, make_request);
    });
  }

  void start_unlinks(std::size_t worker_count) {
    ClientProcess& cleaner = clients.front();
    cleaner.run_after(0s, [=, this, &cleaner] {
      for (std::size_t worker = 0; worker < worker_count; ++worker)
        run_sequence(cleaner, worker, worker_count,
                     [](std::size_t index) { return Unlink{get_path("new", index)}; });
    });
  }

  void slow_down_servers() {
    for (ServerProcess& server : servers) server.set_cpu_cost({2ms});
  }

  /// Waits for the unlinks, and checks that no name, inode or byte is left.
  void expect_empty_directory() {
    ASSERT_TRUE(world.run_until([&] { return finished_count == file_count; }, 60s));
    ClientProcess& reader = add_client(ServerId{1});
    const DirstatGroup statistics =
        std::get<StatReply>(execute(reader, Stat{"/d", Groups::dirstat}).result.value())
            .attributes.dirstat.value_or(DirstatGroup{1});
    EXPECT_EQ(statistics.file_count, 0);
    EXPECT_EQ(statistics.byte_count, 0);
    std::vector<AnyRequest> requests;
    for (const HistoryRecord& creation : creations)
      requests.emplace_back(Stat{std::get<InodeReply>(creation.result.value()).inode, Groups::link});
    for (const HistoryRecord& record : execute_concurrently(reader, requests))
      EXPECT_EQ(record.result ? Status::ok : record.result.error().status, Status::stale);
    EXPECT_TRUE(
        world.run_until([&] { return std::ranges::all_of(servers, &ServerProcess::is_quiescent); }, 30s));
  }

  std::uint64_t get_probe_count(std::string_view name) { return world.get_counters().get(name); }

  std::function<void()> on_scan_started = [] {};
  std::size_t finished_count = 0;
  std::vector<HistoryRecord> creations;
};

TEST_F(RemoteInodeTest, TheShardOfTheNameForwardsAStat) {
  stat_all_files();
  EXPECT_GT(get_probe_count("shard.read_forwarded"), file_count / 2);
  EXPECT_EQ(get_probe_count("router.forwarded_read_resent"), 0);
}

TEST_F(RemoteInodeTest, ALostForwardedReadIsResent) {
  on_scan_started = [&] { network.block(1, 2); };
  stat_all_files();
  EXPECT_GT(get_probe_count("router.forwarded_read_resent"), 0);
}

TEST_F(RemoteInodeTest, GathersBesideUnlinksWaitForNoFurtherCommit) {
  start_unlinks(10);
  ClientProcess& reader = add_client(ServerId{1});
  std::uint64_t gather_count = 0;
  for (; finished_count < file_count; ++gather_count)
    EXPECT_TRUE(execute(reader, Stat{"/d", Groups::dirstat}).result);
  EXPECT_GT(get_probe_count("gather.snapshot_read"), gather_count * server_count * 9 / 10);
  expect_empty_directory();
}

TEST_F(RemoteInodeTest, ServersWithSpareCpuTimeUnlinkInOneRound) {
  start_unlinks(300);
  expect_empty_directory();
  EXPECT_EQ(get_probe_count("txn.committed_by_last_agent"), 0);
}

TEST_F(RemoteInodeTest, ASingleCallerUnlinksInOneRound) {
  slow_down_servers();
  start_unlinks(1);
  expect_empty_directory();
  EXPECT_EQ(get_probe_count("txn.committed_by_last_agent"), 0);
}

TEST_F(RemoteInodeTest, BusyShardsUnlinkWithoutPreparedRowsAndDecisions) {
  slow_down_servers();
  const std::uint64_t prepared_count = get_probe_count("txn.prepared");
  const std::uint64_t decision_count = get_probe_count("txn.decided");
  start_unlinks(100);
  expect_empty_directory();
  EXPECT_GT(get_probe_count("txn.committed_by_last_agent"), file_count / 2);
  EXPECT_LT(get_probe_count("txn.prepared") - prepared_count, file_count / 4);
  EXPECT_LT(get_probe_count("txn.decided") - decision_count, file_count / 4);
}

/// Every unlink of a remote inode has a last agent.
class LastAgentTest : public RemoteInodeTest {
 protected:
  LastAgentTest() {
    options.authority.transactions.min_last_agent_transaction_count = 0;
    options.authority.transactions.min_last_agent_loop_delay = 0us;
  }
};

// The requests of server 2 reach server 1, but the replies are lost until the link has a detour. All unlinks
// start at once, so dozens of them use that link.
TEST_F(LastAgentTest, ARequestThatIsResentAfterALostReplyRemovesOneLink) {
  network.block(1, 2);
  start_unlinks(file_count);
  expect_empty_directory();
  EXPECT_GT(get_probe_count("txn.last_agent_repeated"), 0);
}

struct UnlinkCrash {
  std::string_view probe;
  bool is_power_loss = false;
  std::string_view expected_probe;  ///< Of the recovery.
};

class UnlinkCrashTest : public LastAgentTest, public testing::WithParamInterface<UnlinkCrash> {};

// A second execution of an unlink would not find its name.
TEST_P(UnlinkCrashTest, EachUnlinkAppliesOnce) {
  constexpr std::size_t crash_period = 200;
  std::size_t probe_count = 0;
  for (ServerProcess& server : servers) {
    server.set_probe_observer([&](ServerProcess& source, std::string_view probe) {
      if (probe != GetParam().probe || ++probe_count % crash_period != 0) return;
      source.request_crash(GetParam().is_power_loss);
      world.schedule(100ms, [&source] { source.start(); });
    });
  }
  start_unlinks(30);
  expect_empty_directory();
  for (ServerProcess& server : servers) server.set_probe_observer({});
  EXPECT_GT(get_probe_count(GetParam().expected_probe), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Probes, UnlinkCrashTest,
    testing::Values(UnlinkCrash{"txn.stage_proposed", false, "txn.last_agent_resolved_as_aborted"},
                    UnlinkCrash{"txn.prepare_sent", true, "txn.last_agent_resolved_as_aborted"},
                    UnlinkCrash{"txn.last_agent_proposed", false, "txn.last_agent_repeated"},
                    UnlinkCrash{"txn.committed_by_last_agent", true, "txn.last_agent_resolved_as_committed"}),
    [](const auto& info) { return std::string{info.param.probe.substr(info.param.probe.find('.') + 1)}; });

}  // namespace
}  // namespace fieldlock::simulation
