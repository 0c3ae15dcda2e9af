// Where temporary names are stored, and what their files cost afterwards.

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class TemporaryNameTest : public testing::Test, public DirectedCluster {
 protected:
  void start_cluster(std::uint32_t server_count, std::uint32_t fragment_count) {
    options.cluster_map = {server_count, server_count * std::max(options.loops.shard_loop_count, 1U), 1};
    ASSERT_TRUE(start_servers());
    add_client();
    directory = call(Mkdir{"/d", 0777, fragment_count}).inode;
  }

  void TearDown() override {
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
  }

  template <class Request>
  typename Request::Reply call(const Request& request) {
    return std::get<typename Request::Reply>(execute(clients.front(), request).result.value());
  }

  /// Returns how many of the new inodes each shard has.
  std::map<ShardId, std::size_t> create_files(std::string_view prefix, std::size_t file_count) {
    std::map<ShardId, std::size_t> inode_counts;
    for (std::size_t index = 0; index < file_count; ++index) {
      const std::string name = fmt::format("{}{}", prefix, names.size());
      ++inode_counts[get_home_shard(call(Create{"/d/" + name}).inode)];
      names.insert(name);
    }
    return inode_counts;
  }

  std::multiset<std::string> list_names() {
    std::multiset<std::string> listed;
    for (std::optional<std::string> cursor = ""; cursor;) {
      const ListReply page = call(List{"/d", *cursor, 100});
      for (const DirectoryEntry& entry : page.entries) listed.insert(entry.name);
      cursor = page.cursor;
    }
    return listed;
  }

  void expect_one_stem_to_spread() {
    create_files("out.tmp.", 1000);
    const std::map<ShardId, std::size_t> inode_counts = create_files("out.tmp.", 1000);
    EXPECT_EQ(inode_counts.size(), options.cluster_map.shard_count);
    for (const auto& [shard, inode_count] : inode_counts) EXPECT_LT(inode_count, 1400 / inode_counts.size());
    EXPECT_LT(call(Locate{"/d"}).fragment_servers.size(), 48);
    EXPECT_EQ(list_names(), names);
  }

  /// Returns how many prepares the renames of derived temporary names need.
  std::uint64_t count_prepares_of_renames() {
    start_cluster(4, 1024);
    create_files("first", 20);
    const std::uint64_t initial_count = get_probe_count("txn.prepare_sent");
    for (int index = 0; index < 10; ++index) {
      const std::string name = fmt::format("s{}.bam", index);
      for (const std::string& temporary : {name + ".tmp", name + ".tmp.4711", "." + name + ".aB3xYz"}) {
        call(Create{"/d/" + temporary});
        call(Rename{"/d/" + temporary, "/d/" + name});
      }
    }
    return get_probe_count("txn.prepare_sent") - initial_count;
  }

  std::uint64_t get_probe_count(std::string_view name) { return world.get_counters().get(name); }

  InodeId directory{};
  std::multiset<std::string> names;
};

TEST_F(TemporaryNameTest, ADerivedNameIsRenamedOnOneShard) { EXPECT_EQ(count_prepares_of_renames(), 0); }

TEST_F(TemporaryNameTest, AnOldDirectoryKeepsHashingWholeNames) {
  options.authority.name_hash_version = NameHashVersion::whole_name;
  EXPECT_GT(count_prepares_of_renames(), 10);
}

TEST_F(TemporaryNameTest, OneStemSpreadsOverAllServersAndMergesAgain) {
  options.authority.stem_split_name_count = 16;
  start_cluster(5, 0);
  expect_one_stem_to_spread();
  for (const std::string& name : names) call(Unlink{"/d/" + name});
  world.run_for(20s);
  EXPECT_EQ(call(Locate{"/d"}).fragment_servers.size(), 1);
  call(Rmdir{"/d"});
}

TEST_F(TemporaryNameTest, OneStemSpreadsOverTheLoopsOfEachServer) {
  options.authority.stem_split_name_count = 16;
  options.loops.shard_loop_count = 2;
  start_cluster(3, 4);
  expect_one_stem_to_spread();
}

TEST_F(TemporaryNameTest, OneStemSpreadsFromAFragmentThatIsTooLargeToMove) {
  options.authority.stem_split_name_count = 100;
  options.authority.max_moved_fragment_entry_count = 60;
  start_cluster(4, 4);
  create_files("ordinary", 500);
  expect_one_stem_to_spread();
  for (const std::string& name : names) call(Unlink{"/d/" + name});
  call(Rmdir{"/d"});
}

TEST_F(TemporaryNameTest, DistinctStemsAndShortLivedNamesCauseNoSplit) {
  options.authority.stem_split_name_count = 16;
  start_cluster(4, 4);
  for (int index = 0; index < 200; ++index) {
    call(Create{fmt::format("/d/{}.tmp", index)});
    call(Create{fmt::format("/d/out.tmp.{}", index)});
    call(Rename{fmt::format("/d/out.tmp.{}", index), "/d/out"});
  }
  EXPECT_EQ(get_probe_count("split.started"), 0);
}

// Names of one stem differ in 38 bits of their hashes, so that a million of them are likely to have a
// collision.
TEST_F(TemporaryNameTest, NamesWithOneHashStayDistinct) {
  start_cluster(3, 4);
  absl::flat_hash_map<std::uint64_t, std::uint64_t> indexes;
  std::array<std::string, 2> paths;
  for (std::uint64_t index = 0; paths[0].empty(); ++index) {
    const auto [position, is_new] = indexes.emplace(
        hash_name(options.cluster_map.name_hash_seed, directory, fmt::format("a.tmp{}", index)), index);
    if (!is_new) paths = {fmt::format("/d/a.tmp{}", position->second), fmt::format("/d/a.tmp{}", index)};
  }
  ClientProcess& reader = add_client(ServerId{1});
  for (const AnyRequest& request :
       std::vector<AnyRequest>{Create{paths[0]}, Rename{paths[0], paths[1]}, Create{paths[0]},
                               Rename{paths[0], paths[1]}, Create{paths[0]}, Unlink{paths[1]}}) {
    EXPECT_TRUE(execute(clients.front(), request).result);
    for (const std::size_t index : {1, 1, 0, 0, 0, 1, 1, 1}) execute(reader, Stat{paths.at(index)});
  }
  EXPECT_EQ(list_names(), std::multiset{paths[0].substr(3)});
}

}  // namespace
}  // namespace fieldlock::simulation
