// P4 at the depth of the longest path. All durations are simulated.

#include <array>

#include "simulation/slow_cluster.h"

namespace fieldlock::simulation {
namespace {

class DeepTree : public testing::Test {
 public:
  static constexpr std::uint64_t depth = 2048;

  /// Builds the chain from the bottom up, so that no change has passed through it and, as after an upgrade,
  /// it has no skip pointer and no cached ancestor. One level in 8 has fragments on several servers.
  explicit DeepTree(const TotalsOptions& options = {}) : cluster(1, options) {
    cluster.start_servers();
    for (std::uint64_t level = 0; level < depth; ++level) {
      const std::string path = fmt::format("/{}", level);
      directories.push_back(cluster.execute_call(Mkdir{path, 0755, level % 8 == 0 ? 4U : 0U}).inode);
      if (level > 0) cluster.execute_call(Rename{fmt::format("/{}", level - 1), {directories.back(), "d"}});
    }
    expect_exact_totals(0, 1s);
  }

  void create_file(std::uint64_t index, std::size_t level = 0) {
    cluster.execute_call(Create{{directories.at(level), fmt::format("file{}", index)}});
  }

  void expect_exact_totals(std::uint64_t file_count, Duration timeout) {
    const Duration start_time = cluster.world.get_time();
    while (cluster.execute_call(Totals{"/"}).totals != RecursiveTotals{file_count, depth, 0})
      ASSERT_LT(cluster.world.get_time() - start_time, timeout);
    fmt::print("exact after {} ms\n", (cluster.world.get_time() - start_time) / 1ms);
  }

  SlowCluster cluster;
  std::vector<InodeId> directories;  ///< The deepest first.
};

TEST_F(DeepTree, EveryAncestorBecomesExactAlsoAfterAPowerLoss) {
  create_file(0);
  expect_exact_totals(1, 2s);
  create_file(1);
  expect_exact_totals(2, 1s);
  create_file(2);
  for (ServerProcess& server : cluster.servers) server.crash(true);
  cluster.start_servers();
  create_file(3);
  expect_exact_totals(4, 2s);
  for (std::uint64_t level = 0; level < depth; ++level)
    ASSERT_EQ(cluster.execute_call(Totals{directories[level]}).totals, (RecursiveTotals{4, level, 0}));

  // No change is pending now, so no ancestor is cached. The skip pointers make a scan unnecessary.
  for (ServerProcess& server : cluster.servers) server.crash(true);
  cluster.start_servers();
  const std::uint64_t scan_count = cluster.probe_counts["rollup.scan_started"];
  EXPECT_GT(scan_count, 0);
  create_file(4);
  expect_exact_totals(5, 2s);
  EXPECT_EQ(cluster.probe_counts["rollup.scan_started"], scan_count);
}

TEST_F(DeepTree, TotalsTrailByAtMostOneSecondUnderLoad) {
  create_file(0);
  expect_exact_totals(1, 2s);
  std::vector<Duration> acknowledgement_times{0s};
  std::uint64_t previous_count = 1;
  Duration max_lag{};
  for (std::uint64_t index = 1; index <= 150; ++index) {
    create_file(index, index < 75 ? 0 : cluster.random.draw_below(depth));
    const Duration read_time = acknowledgement_times.emplace_back(cluster.world.get_time());
    const std::uint64_t file_count = cluster.execute_call(Totals{"/"}).totals.file_count;
    ASSERT_LE(file_count, index + 1);
    EXPECT_LE(std::exchange(previous_count, file_count), file_count);
    if (file_count <= index) max_lag = std::max(max_lag, read_time - acknowledgement_times[file_count]);
  }
  fmt::print("the longest lag is {} ms\n", max_lag / 1ms);
  EXPECT_LT(max_lag, 1s);
  expect_exact_totals(acknowledgement_times.size(), 1s);
}

TEST_F(DeepTree, TotalsBecomeExactAfterTheCoordinatorCrashesInARollup) {
  std::uint64_t file_count = 0;
  ServerProcess& coordinator = cluster.servers.front();
  for (const std::string_view crash_probe : {"rollup.started", "rollup.predicted"}) {
    create_file(file_count++);
    expect_exact_totals(file_count, 2s);
    cluster.world.run_for(1s);
    coordinator.set_probe_observer([&](ServerProcess& server, std::string_view probe) {
      if (probe != crash_probe) return;
      // Only some of the shards get this step.
      cluster.network.block(0, 2);
      server.request_crash(/*is_output_sent=*/true);
    });
    create_file(file_count++);
    expect_exact_totals(file_count, 5s);
    cluster.world.run_for(4s);
    for (std::uint64_t level = 0; level < depth; level += 31)
      ASSERT_EQ(cluster.execute_call(Totals{directories[level]}).totals.file_count, file_count);
    EXPECT_FALSE(coordinator.is_running());
    coordinator.set_probe_observer({});
    cluster.network.unblock(0, 2);
    cluster.start_servers();
  }
}

TEST_F(DeepTree, SuspensionsEndWithTheTermOfTheirCoordinator) {
  create_file(0);
  expect_exact_totals(1, 2s);
  cluster.world.run_for(1s);
  const std::uint64_t expired_count = cluster.probe_counts["rollup.suspension_expired"];
  ServerProcess& coordinator = cluster.servers.front();
  coordinator.set_probe_observer([&](ServerProcess& server, std::string_view probe) {
    if (probe == "rollup.predicted") server.request_crash(/*is_output_sent=*/false);
  });
  create_file(1);
  expect_exact_totals(2, 5s);
  cluster.world.run_for(2s);
  EXPECT_FALSE(coordinator.is_running());
  EXPECT_GT(cluster.probe_counts["rollup.coordinator_replaced"], 0);
  EXPECT_EQ(cluster.probe_counts["rollup.suspension_expired"], expired_count);
}

TEST_F(DeepTree, TotalsBecomeExactAfterMovesOutdateTheCachedAncestors) {
  create_file(0);
  expect_exact_totals(1, 2s);
  cluster.execute_call(Rename{{directories[depth / 2], "d"}, "/lower"});
  cluster.execute_call(Rename{fmt::format("/{}", depth - 1), {directories.front(), "d"}});
  create_file(1, depth / 2);
  expect_exact_totals(2, 2s);
}

TEST(DeepTrees, TotalsBecomeExactAfterOtherTreesHaveEvictedTheCachedAncestors) {
  // A serial search at this depth would take 3 s.
  constexpr std::uint64_t depth = 700;
  SlowCluster cluster{1, {.max_cached_parent_count = 1000}};
  cluster.start_servers();
  std::array deepest{root_inode, root_inode};
  for (std::size_t tree = 0; tree < deepest.size(); ++tree) {
    for (std::uint64_t level = 0; level < depth; ++level)
      deepest.at(tree) = cluster.execute_call(Mkdir{{deepest.at(tree), std::to_string(tree)}}).inode;
  }
  cluster.world.run_for(5s);
  for (std::uint64_t file_count = 1; file_count <= 4; ++file_count) {
    cluster.execute_call(Create{{deepest.at(file_count % 2), fmt::format("file{}", file_count)}});
    cluster.world.run_for(2s);
    EXPECT_EQ(cluster.execute_call(Totals{"/"}).totals, (RecursiveTotals{file_count, 2 * depth, 0}));
  }
}

TEST(DeepTrees, SearchesDoNotMultiplyWhileTheCacheKeepsBeingEvicted) {
  constexpr std::uint64_t depth = 64;
  constexpr std::uint64_t tree_count = 16;
  SlowCluster cluster{1,
                      {.max_cached_parent_count = 2 * depth,
                       .max_excess_parent_count = 0,
                       .sample_interval = 4,
                       .max_segment_search_count = 2}};
  cluster.start_servers();
  std::vector<InodeId> deepest(tree_count, root_inode);
  for (std::size_t tree = 0; tree < tree_count; ++tree) {
    for (std::uint64_t level = 0; level < depth; ++level)
      deepest[tree] = cluster.execute_call(Mkdir{{deepest[tree], std::to_string(tree)}}).inode;
  }
  cluster.world.run_for(5s);
  const std::uint64_t message_count = cluster.servers.front().get_sent_traffic().message_count;
  for (const InodeId directory : deepest) cluster.execute_call(Create{{directory, "file"}});
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.execute_call(Totals{"/"}).totals, (RecursiveTotals{tree_count, tree_count * depth, 0}));
  const std::uint64_t sent_count = cluster.servers.front().get_sent_traffic().message_count - message_count;
  fmt::print("the coordinator's server sent {} messages\n", sent_count);
  EXPECT_LT(sent_count, 20 * tree_count * depth);
}

// See the script busy_deep_trees_delay_quiet_totals. The pause of a pass over all trees is as long as there.
TEST(DeepTrees, BusyTreesDoNotDelayTheTotalsOfAQuietOne) {
  constexpr std::uint64_t depth = 500;
  constexpr std::size_t tree_count = 9;
  SlowCluster cluster{1, {.rollup_pause_per_directory = 2ms, .max_rollup_directory_count = depth}};
  cluster.start_servers();
  std::vector<InodeId> deepest(tree_count, root_inode);
  // Renames spread the quiet tree over the shards, so that its regular reports take far longer than a rollup.
  deepest[0] = cluster.execute_call(Mkdir{"/0"}).inode;
  for (std::uint64_t level = 1; level < depth; ++level) {
    cluster.execute_call(Mkdir{"/new"});
    cluster.execute_call(Rename{"/0", "/new/d"});
    cluster.execute_call(Rename{"/new", "/0"});
  }
  for (std::size_t tree = 1; tree < tree_count; ++tree) {
    for (std::uint64_t level = 0; level < depth; ++level)
      deepest[tree] = cluster.execute_call(Mkdir{{deepest[tree], std::to_string(tree)}}).inode;
  }
  std::uint64_t round_count = 0;
  const auto change_busy_trees = [&] {
    for (std::size_t tree = 1; tree < tree_count; ++tree)
      cluster.execute_call(Create{{deepest[tree], std::to_string(round_count)}});
    ++round_count;
    cluster.world.run_for(200ms);
  };
  cluster.world.run_for(20s);
  while (round_count < 15) change_busy_trees();
  for (std::uint64_t file_count = 1; file_count <= 3; ++file_count) {
    cluster.execute_call(Create{{deepest[0], std::to_string(file_count)}});
    const Duration start_time = cluster.world.get_time();
    while (cluster.execute_call(Totals{"/0"}).totals.file_count != file_count) {
      ASSERT_LT(cluster.world.get_time() - start_time, 3s);
      change_busy_trees();
    }
  }
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.execute_call(Totals{"/"}).totals.file_count, 3 + (round_count * (tree_count - 1)));
}

class TreeDeeperThanARollup : public DeepTree {
 public:
  TreeDeeperThanARollup() : DeepTree({.max_rollup_directory_count = depth / 4}) {}
};

TEST_F(TreeDeeperThanARollup, RequestsOnOnePathShareRollups) {
  constexpr std::uint64_t file_count = 200;
  for (std::uint64_t index = 0; index < file_count; ++index) create_file(index, file_count - index);
  expect_exact_totals(file_count, 5s);
  // Each level has requested a rollup, and no backlog of them remains.
  EXPECT_TRUE(cluster.world.run_until(
      [&] { return std::ranges::all_of(cluster.servers, &ServerProcess::is_quiescent); }, 2s));
}

}  // namespace
}  // namespace fieldlock::simulation
