// Renames that commit in one round or in a batch, with a crash at each step of those protocols.

#include <gtest/gtest.h>

#include <string>
#include <string_view>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr std::uint32_t server_count = 5;
constexpr const char* shared_target = "/d/target";

enum class Destination : std::uint8_t { new_name, own_name, shared_name };

/// Writers that each create a file in "/d" and rename it, repeatedly.
class RenameCluster : public DirectedCluster {
 public:
  void start_cluster(Duration lease_duration = 600ms) {
    options.cluster_map = {server_count, server_count, (server_count - 1) / 2};
    options.cluster_map.lease_duration = lease_duration;
    ASSERT_TRUE(start_servers());
    ASSERT_TRUE(execute(add_client(), Mkdir{"/d", 0777, 16, server_count}).result);
  }

  void create_file(const char* path) {
    created_inodes_.push_back(
        std::get<InodeReply>(execute(clients.front(), Create{path}).result.value()).inode);
  }

  void add_writers(std::size_t count, Destination destination) {
    is_stopping_ = false;
    for (std::size_t index = 0; index < count; ++index) {
      ClientProcess& writer = add_client(static_cast<ServerId>(index % server_count));
      ++running_writer_count_;
      writer.run_after(0s, [=, this, &writer] { publish_file(writer, index, destination); });
    }
  }

  void stop_writers() {
    is_stopping_ = true;
    ASSERT_TRUE(world.run_until([&] { return running_writer_count_ == 0; }, 30s));
    ASSERT_TRUE(
        world.run_until([&] { return std::ranges::all_of(servers, &ServerProcess::is_quiescent); }, 30s));
  }

  /// Checks the history, that "/d" has `file_count` names, and that exactly their inodes exist.
  void check_directory(std::size_t file_count) {
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
    ClientProcess& client = add_client();
    EXPECT_EQ(std::get<StatReply>(execute(client, Stat{"/d", Groups::dirstat}).result.value())
                  .attributes.dirstat.value_or(DirstatGroup{})
                  .file_count,
              file_count);
    std::size_t inode_count = 0;
    for (const InodeId inode : created_inodes_)
      inode_count += execute(client, Stat{inode, Groups::link}).result ? 1 : 0;
    EXPECT_EQ(inode_count, file_count);
  }

  std::uint64_t get_probe_count(const char* name) { return world.get_counters().get(name); }

  std::size_t rename_count = 0;

 private:
  void publish_file(ClientProcess& writer, std::size_t writer_index, Destination destination) {
    if (is_stopping_) {
      --running_writer_count_;
      return;
    }
    const std::string source = fmt::format("/d/source{}", ++file_count_);
    const std::string target =
        destination == Destination::shared_name
            ? shared_target
            : fmt::format("/d/target{}", destination == Destination::own_name ? writer_index : file_count_);
    writer.execute(Create{source}, {{}, 30s}, [=, this, &writer](const HistoryRecord& creation) {
      created_inodes_.push_back(std::get<InodeReply>(creation.result.value()).inode);
      writer.execute(Rename{source, target}, {{}, 30s}, [=, this, &writer](const HistoryRecord& rename) {
        // A second execution would not find the source.
        EXPECT_TRUE(rename.result) << source;
        ++rename_count;
        publish_file(writer, writer_index, destination);
      });
    });
  }

  std::vector<InodeId> created_inodes_;
  std::size_t file_count_ = 0;
  std::size_t running_writer_count_ = 0;
  bool is_stopping_ = false;
};

struct CrashCase {
  Destination destination;
  std::string_view probe;
  std::string_view trigger_probe;  ///< Crashes there make `probe` run.
};

class CommitCrashTest : public testing::TestWithParam<CrashCase> {};

TEST_P(CommitCrashTest, EachRenameAppliesOnce) {
  const auto [destination, crash_probe, trigger_probe] = GetParam();
  constexpr std::size_t writer_count = 6;
  constexpr std::size_t expected_crash_count = 4;
  std::size_t crash_count = 0;
  Duration next_crash_time{};
  Duration next_trigger_time{};
  RenameCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.start_cluster());
  next_crash_time = cluster.world.get_time();
  const auto handle_probe = [&](ServerProcess& server, std::string_view probe) {
    // Only a new authority guesses wrongly, so some probes need a crash to run again.
    const bool is_overdue = probe == "txn.decided" &&
                            cluster.world.get_time() > std::max(next_crash_time, next_trigger_time) + 5s;
    if (crash_count == expected_crash_count ||
        (probe != crash_probe && probe != trigger_probe && !is_overdue))
      return;
    Duration& next_time = probe == crash_probe ? next_crash_time : next_trigger_time;
    if (cluster.world.get_time() < next_time) return;
    next_time = cluster.world.get_time() + 1s;
    if (probe == crash_probe) ++crash_count;
    server.request_crash(probe == trigger_probe ? cluster.random.draw_percent(50) : crash_count % 2 == 0);
    cluster.world.schedule(100ms, [&server] { server.start(); });
  };
  for (ServerProcess& server : cluster.servers) server.set_probe_observer(handle_probe);
  cluster.add_writers(writer_count, destination);
  ASSERT_TRUE(cluster.world.run_until([&] { return crash_count == expected_crash_count; }, 120s));
  ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
  const std::size_t replaced_name_count = destination == Destination::own_name ? writer_count : 1;
  cluster.check_directory(destination == Destination::new_name ? cluster.rename_count : replaced_name_count);
}

INSTANTIATE_TEST_SUITE_P(
    Probes, CommitCrashTest,
    testing::Values(
        CrashCase{Destination::new_name, "txn.stage_proposed"},
        CrashCase{Destination::new_name, "txn.prepare_proposed"},
        CrashCase{Destination::new_name, "txn.prepared"},
        CrashCase{Destination::new_name, "txn.committed_in_one_round"},
        CrashCase{Destination::new_name, "txn.commits_sent"}, CrashCase{Destination::new_name, "txn.applied"},
        CrashCase{Destination::own_name, "txn.unstage_proposed"},
        CrashCase{Destination::own_name, "txn.unstaged"},
        CrashCase{Destination::own_name, "txn.staged_restored", "txn.committed_in_one_round"},
        CrashCase{Destination::own_name, "txn.term_end_proposed", "txn.committed_in_one_round"},
        CrashCase{Destination::own_name, "txn.term_ended", "txn.committed_in_one_round"},
        CrashCase{Destination::own_name, "txn.resolution_proposed", "txn.committed_in_one_round"},
        CrashCase{Destination::own_name, "txn.resolved_as_committed", "txn.committed_in_one_round"},
        CrashCase{Destination::own_name, "txn.resolved_as_aborted", "txn.unstage_proposed"},
        CrashCase{Destination::shared_name, "rename.delegated"},
        CrashCase{Destination::shared_name, "txn.prepared"},
        CrashCase{Destination::shared_name, "rename.batch_proposed"},
        CrashCase{Destination::shared_name, "rename.batch_committed"},
        CrashCase{Destination::shared_name, "txn.applied"},
        CrashCase{Destination::shared_name, "rename.withdrawn", "rename.batch_committed"},
        CrashCase{Destination::shared_name, "rename.applied_after_withdrawal", "rename.batch_committed"}),
    [](const auto& info) {
      std::string name = fmt::format("{}_{}", info.index, info.param.probe);
      std::ranges::replace(name, '.', '_');
      return name;
    });

TEST(RenameCommit, RenamesOntoOneNameShareCommits) {
  RenameCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.start_cluster());
  cluster.add_writers(32, Destination::shared_name);
  cluster.world.run_for(120ms);
  ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
  EXPECT_GT(cluster.rename_count, 6 * cluster.get_probe_count("txn.decided"));
  cluster.check_directory(1);
}

TEST(RenameCommit, StatsOfAReplacedNameNeitherWaitForRemovalsNorCauseRecalls) {
  RenameCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.start_cluster());
  ClientProcess& reader = cluster.add_client();
  cluster.add_writers(6, Destination::shared_name);
  cluster.world.run_for(50ms);
  constexpr std::size_t stat_count = 100;
  for (std::size_t index = 0; index < stat_count; ++index)
    ASSERT_TRUE(cluster.execute(reader, Stat{shared_target, Groups::simple}).result);
  EXPECT_GT(cluster.get_probe_count("shard.read_before_removal"), stat_count / 4);
  EXPECT_LT(cluster.get_probe_count("recall.sent"), stat_count / 4);
  ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
  cluster.check_directory(1);
}

TEST(RenameCommit, RenamesWaitForAHolderOfTheirDestinationTogether) {
  for (const Duration pause_duration : {Duration{200ms}, Duration{10s}}) {
    RenameCluster cluster;
    cluster.options.authority.transactions.contention_duration = 1min;
    ASSERT_NO_FATAL_FAILURE(cluster.start_cluster());
    ClientProcess& holder = cluster.add_client();
    cluster.add_writers(6, Destination::shared_name);
    cluster.world.run_for(50ms);
    ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
    cluster.world.run_for(1s);
    ASSERT_TRUE(cluster.execute(holder, Stat{shared_target, Groups::simple}).result);
    holder.pause(pause_duration);
    const std::size_t rename_count = cluster.rename_count;
    cluster.add_writers(6, Destination::shared_name);
    const Duration lease_duration = cluster.options.cluster_map.lease_duration;
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.rename_count >= rename_count + 6; },
                                        lease_duration + 200ms));
    EXPECT_EQ(cluster.get_probe_count("rename.batch_timed_out") != 0, pause_duration > lease_duration);
    ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
    cluster.check_directory(1);
  }
}

TEST(RenameCommit, RenamesOnSlowServersJoinBatchesWithFewConflicts) {
  RenameCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.start_cluster(ClusterMap{}.lease_duration));
  ClientProcess& reader = cluster.add_client();
  for (ServerProcess& server : cluster.servers) server.set_cpu_cost({.per_iteration = 40ms});
  cluster.add_writers(12, Destination::shared_name);
  cluster.world.run_for(5s);
  const std::uint64_t conflict_count = cluster.get_probe_count("txn.ordered");
  const std::uint64_t batch_count = cluster.get_probe_count("rename.batch_committed");
  for (const Duration end = cluster.world.get_time() + 10s; cluster.world.get_time() < end;)
    cluster.execute(reader, Stat{shared_target, Groups::simple});
  // Only a shard that had no source in the last batches tries a rename alone.
  EXPECT_LT(cluster.get_probe_count("txn.ordered"), conflict_count + 20);
  EXPECT_GT(cluster.get_probe_count("rename.batch_committed"), batch_count + 10);
  ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
  cluster.check_directory(1);
}

TEST(RenameCommit, ARenameThatFailsLeavesItsBatch) {
  RenameCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.start_cluster());
  ClientProcess& client = cluster.add_client();
  cluster.create_file("/d/file");
  cluster.add_writers(16, Destination::shared_name);
  cluster.world.run_for(100ms);
  const std::uint64_t declined_count = cluster.get_probe_count("rename.declined");
  const Result<AnyReply> result = cluster.execute(client, Rename{"/d/file", "/d/target/"}).result;
  EXPECT_EQ(result ? Status::ok : result.error().status, Status::not_directory);
  EXPECT_GT(cluster.get_probe_count("rename.declined"), declined_count);
  ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
  cluster.check_directory(2);
}

TEST(RenameCommit, APausedHolderOfOneSourceDoesNotDelayTheBatch) {
  RenameCluster cluster;
  ASSERT_NO_FATAL_FAILURE(cluster.start_cluster());
  ClientProcess& holder = cluster.add_client();
  cluster.create_file("/d/file");
  cluster.add_writers(6, Destination::shared_name);
  cluster.world.run_for(100ms);
  ASSERT_TRUE(cluster.execute(holder, Stat{"/d/file", Groups::simple}).result);
  holder.pause(10s);
  const std::size_t rename_count = cluster.rename_count;
  const HistoryRecord record = cluster.execute(cluster.add_client(), Rename{"/d/file", shared_target});
  EXPECT_TRUE(record.result);
  const Duration lease_duration = cluster.options.cluster_map.lease_duration;
  EXPECT_GT(Duration{record.end_ns - record.start_ns}, lease_duration / 4);
  EXPECT_LT(Duration{record.end_ns - record.start_ns}, lease_duration + 200ms);
  EXPECT_GT(cluster.rename_count, rename_count + 50);
  holder.resume();
  ASSERT_NO_FATAL_FAILURE(cluster.stop_writers());
  cluster.check_directory(1);
}

}  // namespace
}  // namespace fieldlock::simulation
