// The placement of directories, and the totals reports of changes that are scattered over a tree.

#include <set>
#include <vector>

#include "simulation/slow_cluster.h"

namespace fieldlock::simulation {
namespace {

TEST(DirectoryPlacement, KeepsOnlyASmallSubtreeOnOneShard) {
  SlowCluster cluster{1};
  cluster.start_servers();
  const PlacementOptions options;
  for (const bool is_chain : {false, true}) {
    InodeId parent = cluster.execute_call(Mkdir{is_chain ? "/chain" : "/wide"}).inode;
    std::set<ShardId> shards{get_home_shard(parent)};
    const std::int64_t local_count = is_chain ? options.max_level_count - 1 : options.max_subdirectory_count;
    for (std::int64_t index = 0; index < 400; ++index) {
      const InodeId directory = cluster.execute_call(Mkdir{{parent, std::to_string(index)}}).inode;
      shards.insert(get_home_shard(directory));
      if (index < local_count) EXPECT_EQ(shards.size(), 1);
      if (is_chain) parent = directory;
    }
    EXPECT_EQ(shards.size(), 2 * SlowCluster::server_count);
  }
}

/// The parameter is the fragment count of each mkdir. Any explicit count spreads the directories as 0.1.0
/// did.
class ScatteredWrites : public testing::TestWithParam<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(All, ScatteredWrites, testing::Values(0U, 1U, 2U));

TEST_P(ScatteredWrites, ShareReportsWhileTotalsTrailByAtMostOneSecond) {
  constexpr std::size_t depth = 10;
  constexpr std::uint64_t file_count = 500;
  SlowCluster cluster{1};
  cluster.start_servers();
  std::vector<InodeId> directories{root_inode};
  for (std::size_t index = 1; index <= 2 * depth; ++index) {
    const InodeId parent = directories[index - std::min<std::size_t>(index, 2)];
    directories.push_back(
        cluster.execute_call(Mkdir{{parent, std::to_string(index)}, 0755, GetParam()}).inode);
  }
  cluster.world.run_for(2s);
  cluster.probe_counts.clear();
  std::vector<Duration> acknowledgement_times;
  Duration max_lag{};
  for (std::uint64_t index = 0; index < file_count; ++index) {
    // Only the files of one deepest directory have bytes, so that changes near the root cannot hide their
    // lag.
    const std::string name = fmt::format("file{}", index);
    cluster.execute_call(Create{{directories[cluster.random.draw_below(directories.size() - 1)], name}});
    cluster.execute_call(SetSize{cluster.execute_call(Create{{directories.back(), name}}).inode, 1});
    const Duration read_time = acknowledgement_times.emplace_back(cluster.world.get_time());
    const std::uint64_t byte_count = cluster.execute_call(Totals{"/"}).totals.byte_count;
    if (byte_count <= index) max_lag = std::max(max_lag, read_time - acknowledgement_times[byte_count]);
  }
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.execute_call(Totals{"/"}).totals,
            (RecursiveTotals{2 * file_count, 2 * depth, file_count}));
  const std::uint64_t report_count = cluster.probe_counts["report.totals_accounted"];
  fmt::print("{} reports; the longest lag is {} ms\n", report_count, max_lag / 1ms);
  EXPECT_LT(max_lag, 1s);
  if (GetParam() == 0) EXPECT_LT(report_count, 3 * file_count / 2);
}

}  // namespace
}  // namespace fieldlock::simulation
