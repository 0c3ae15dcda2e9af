#include <gtest/gtest.h>

#include <map>
#include <set>

#include "history/checker.h"
#include "server/namespace/rows.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

constexpr LoopOptions four_shard_loops{.session_loop_count = 1, .shard_loop_count = 4};

class ShardLoopsTest : public testing::Test {
 protected:
  void start_cluster(const ClusterMap& cluster_map, const LoopOptions& loops) {
    cluster.options.cluster_map = cluster_map;
    cluster.options.loops = loops;
    cluster.options.replication.checkpoint_interval = 1s;
    cluster.options.authority.split_changes_per_second = 20;
    cluster.options.authority.parallel_changes_per_second = 40;
    ASSERT_TRUE(cluster.start_servers());
    client = &cluster.add_client();
  }

  void TearDown() override {
    const history::Report report = history::check_history(cluster.history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
  }

  template <class Request>
  Request::Reply execute_call(const Request& request) {
    return std::get<typename Request::Reply>(cluster.execute(*client, request).result.value());
  }

  void create_files(int batch_count, int batch_size = 50) {
    for (int batch = 0; batch < batch_count; ++batch) {
      std::vector<AnyRequest> requests(batch_size);
      for (AnyRequest& request : requests) request = Create{"/d/" + std::to_string(file_count++)};
      for (const HistoryRecord& record : cluster.execute_concurrently(*client, requests))
        ASSERT_TRUE(record.result);
      cluster.world.run_for(50ms);
    }
  }

  void expect_all_files() {
    std::vector<AnyRequest> requests{Stat{"/d"}};
    for (int index = 0; index < file_count; ++index)
      requests.emplace_back(Stat{"/d/" + std::to_string(index)});
    for (const AnyRequest& request : requests) ASSERT_TRUE(cluster.execute(*client, request).result);
  }

  /// Returns the stored layout's count of fragments on each loop of each server that has any.
  std::multiset<int> count_fragments_by_loop(InodeId directory) {
    cluster.world.run_for(3s);
    const ShardId home = get_home_shard(directory);
    const ServerId leader = cluster.options.cluster_map.get_preferred_leader(home);
    const auto& pairs = cluster.servers.at(std::to_underlying(leader)).get_disk().shards.at(home).pairs;
    const auto layout = decode<Layout>(pairs.at(make_key(RowKind::layout, directory))).value();
    const ClusterMap& cluster_map = cluster.options.cluster_map;
    const LoopLayout loops = make_loop_layout(cluster.options.loops, cluster_map);
    std::map<std::pair<ServerId, LoopId>, int> counts_by_loop;
    std::set<ShardId> shards;
    for (const Fragment& fragment : layout.fragments) {
      ++counts_by_loop[{cluster_map.get_preferred_leader(fragment.shard),
                        loops.get_shard_loop(fragment.shard)}];
      shards.insert(fragment.shard);
    }
    EXPECT_EQ(shards.size(), counts_by_loop.size()) << "a loop has several shards of the directory";
    std::multiset<int> counts;
    for (const auto& [loop, count] : counts_by_loop) counts.insert(count);
    return counts;
  }

  DirectedCluster cluster;
  ClientProcess* client = nullptr;
  int file_count = 0;
};

class MkdirLayoutTest : public ShardLoopsTest, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(MkdirLayoutTest, UsesOneShardOnEachLoopOfTheRequestedServers) {
  const std::map<std::uint32_t, std::multiset<int>> expected_counts{
      {0, {8, 8}}, {2, {4, 4, 4, 4}}, {3, {2, 2, 3, 3, 3, 3}}, {6, {2, 2, 2, 2, 2, 2, 2, 2}}};
  start_cluster({3, 12, 1}, {.shard_loop_count = GetParam()});
  for (int index = 0; index < 8; ++index) {
    const InodeId directory = execute_call(Mkdir{"/" + std::to_string(index), 0777, 16, 2}).inode;
    EXPECT_EQ(count_fragments_by_loop(directory), expected_counts.at(GetParam()));
  }
}

INSTANTIATE_TEST_SUITE_P(ShardLoopCounts, MkdirLayoutTest, testing::Values(0, 2, 3, 6));

TEST_F(ShardLoopsTest, HotDirectorySplitsOverAllLoopsAndMergesWhenEmpty) {
  start_cluster({4, 16, 1}, four_shard_loops);
  const InodeId directory = execute_call(Mkdir{"/d", 0777}).inode;
  create_files(80);
  EXPECT_EQ(count_fragments_by_loop(directory).count(1), 16);
  EXPECT_EQ(execute_call(Locate{"/d"}).fragment_servers.size(), 16);
  expect_all_files();
  while (file_count > 0) execute_call(Unlink{"/d/" + std::to_string(--file_count)});
  cluster.world.run_for(20s);
  EXPECT_EQ(count_fragments_by_loop(directory), std::multiset{1});
}

TEST_F(ShardLoopsTest, DirectoryOfSingleLoopServersMigratesOnlyWhenHotAndKeepsItsServers) {
  start_cluster({3, 12, 1}, {});
  const InodeId directory = execute_call(Mkdir{"/d", 0777, 16, 2}).inode;
  const auto expected_servers = execute_call(Locate{"/d"}).fragment_servers;
  create_files(10);
  EXPECT_EQ(count_fragments_by_loop(directory), (std::multiset{8, 8}));

  cluster.options.loops = four_shard_loops;
  for (ServerProcess& server : cluster.servers) {
    server.crash(false);
    server.set_loop_options(four_shard_loops);
    server.start();
  }
  cluster.world.run_for(5s);
  create_files(30, 1);
  EXPECT_EQ(count_fragments_by_loop(directory), (std::multiset{8, 8}));
  create_files(60);
  EXPECT_EQ(count_fragments_by_loop(directory), (std::multiset{2, 2, 2, 2, 2, 2, 2, 2}));
  EXPECT_EQ(execute_call(Locate{"/d"}).fragment_servers, expected_servers);
  expect_all_files();
}

/// A directory on 3 of 7 servers. The server of the client leads none of it.
class LeaderBalanceTest : public ShardLoopsTest {
 protected:
  void create_directory(const LoopOptions& loops) {
    start_cluster({7, 28, 3}, loops);
    execute_call(Mkdir{"/d", 0777, 16, 3});
    initial_leaders = list_leaders();
    std::uint32_t session_server = 0;
    while (initial_leaders.contains(session_server)) ++session_server;
    client = &cluster.add_client(static_cast<ServerId>(session_server));
  }

  std::set<std::uint32_t> list_leaders() {
    const auto servers = execute_call(Locate{"/d"}).fragment_servers;
    return {servers.begin(), servers.end()};
  }

  std::set<std::uint32_t> initial_leaders;
};

TEST_F(LeaderBalanceTest, HotShardsOfACrashedServerGoToSeveralIdleServers) {
  create_directory(four_shard_loops);
  create_files(10, 400);
  cluster.servers.at(*initial_leaders.begin()).crash(true);
  create_files(1, 400);
  std::set<std::uint32_t> leaders = list_leaders();
  for (const std::uint32_t server : initial_leaders) leaders.erase(server);
  EXPECT_GE(leaders.size(), 2);
}

}  // namespace
}  // namespace fieldlock::simulation
