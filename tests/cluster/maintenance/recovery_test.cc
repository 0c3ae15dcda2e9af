// `fieldlock cluster recover` on the disks of real servers.

#include <map>
#include <random>
#include <ranges>
#include <set>
#include <sstream>

#include "cli/cluster/cluster_files.h"
#include "cluster/maintenance/maintenance_support.h"
#include "cluster/support/take_value.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t shard_count = 6;

/// The attributes of each path.
using Tree = std::map<std::string, Attributes>;

void list_tree(Client& client, const std::string& directory, Tree& tree) {
  const ListReply listing = take_value(client.call(List{.location = directory + "/", .groups = Groups::all}));
  ASSERT_FALSE(listing.cursor);
  for (const DirectoryEntry& entry : listing.entries) {
    const std::string path = directory + "/" + entry.name;
    tree[path] = entry.attributes;
    if (entry.attributes.type == FileType::directory) list_tree(client, path, tree);
  }
}

Tree list_tree(const TestCluster& cluster) {
  Client client = cluster.open_session();
  Tree tree;
  list_tree(client, "", tree);
  return tree;
}

/// Makes random changes, of which those fail that the tree does not permit.
void change_tree(const TestCluster& cluster, std::mt19937& random, int change_count) {
  Client client = cluster.open_session();
  for (int round = 0; round < change_count / 20; ++round) {
    std::vector<std::string> directories{""};
    std::vector<std::string> files{"/absent"};
    for (const auto& [path, attributes] : list_tree(cluster))
      (attributes.type == FileType::directory ? directories : files).push_back(path);
    const auto select = [&](const std::vector<std::string>& paths) { return paths[random() % paths.size()]; };
    for (int index = 0; index < 20; ++index) {
      const std::string new_path = fmt::format("{}/n{}", select(directories), random() % 50);
      const std::array<AnyRequest, 12> requests{Create{new_path},
                                                Create{new_path},
                                                Create{new_path},
                                                Mkdir{new_path},
                                                Mkdir{.location = new_path, .fragment_count = 4},
                                                Symlink{new_path, "target"},
                                                SetSize{select(files), random() % 100'000},
                                                Link{select(files), new_path},
                                                Rename{select(files), new_path},
                                                Rename{select(directories), new_path},
                                                Unlink{select(files)},
                                                Rmdir{select(directories)}};
      std::ignore = client.execute(requests.at(random() % requests.size()));
    }
  }
}

class Recovery : public testing::Test {
 protected:
  void start_cluster(std::optional<TestCluster>& cluster, std::uint32_t failure_tolerance) const {
    cluster.emplace(TestClusterOptions{}, [&](const ClusterSandbox& cluster_sandbox) {
      ClusterConfigs configs = take_value(create_cluster_configs(
          std::vector<std::string>(3, "127.0.0.1"), {.base_port = cluster_sandbox.get_base_port(),
                                                     .failure_tolerance = failure_tolerance,
                                                     .shard_count = shard_count,
                                                     .store = store.get_store_config()}));
      for (ServerConfig& server : configs.servers) server.uses_realtime_threads = false;
      take_value(write_cluster_configs(cluster_sandbox.get_cluster_directory(), configs));
    });
  }

  [[nodiscard]] CommandResult run_recover(const std::vector<std::uint32_t>& servers) const {
    std::vector<std::string> arguments{"cluster", "recover", "--json", "--output", backup_path};
    for (const std::uint32_t server : servers) arguments.push_back(source->get_server_directory(server));
    return source->run_cli(arguments);
  }

  /// Sets `report`, `repairs` and `target`, whose rows must be consistent.
  void recover_into_target(const std::vector<std::uint32_t>& servers) {
    const CommandResult result = run_recover(servers);
    ASSERT_EQ(result.exit_code, 0) << result.standard_error;
    std::istringstream lines{result.standard_output};
    for (std::string line; std::getline(lines, line);) {
      report = json::parse(line);
      if (report.contains("repair")) repairs.emplace(report.at("repair"), report.at("path"));
    }
    EXPECT_EQ(report.at("repair_count"), repairs.size());
    start_cluster(target, 0);
    run_report(*target, {"restore", backup_path});
    wait_for_clean_tree(*target);
  }

  /// Each reported path exists, unless its name was dropped.
  void expect_reported_paths(const Tree& tree) const {
    for (const auto& [kind, path] : repairs) EXPECT_EQ(tree.contains(path), kind != "dropped_name") << path;
  }

  /// Later changes and removals rely on links and parts that a scrub does not check.
  void expect_usable_target(std::mt19937& random) const {
    change_tree(*target, random, 100);
    wait_for_clean_tree(*target);
    Client client = target->open_session();
    const Tree tree = list_tree(*target);
    for (const auto& [path, attributes] : std::views::reverse(tree)) {
      const bool is_directory = attributes.type == FileType::directory;
      take_value(client.execute(is_directory ? AnyRequest{Rmdir{path}} : Unlink{path}));
    }
    wait_for_clean_tree(*target);
    const RecursiveTotals totals = take_value(client.call(Totals{"/"})).totals;
    EXPECT_EQ(totals.file_count + totals.subdirectory_count + totals.byte_count, 0);
  }

  ClusterSandbox sandbox;
  SandboxStore store{sandbox, TestStore::directory};
  const std::string backup_path = sandbox.get_temporary_directory() / "tree.backup";
  std::optional<TestCluster> source;
  std::optional<TestCluster> target;
  json report;
  std::multimap<std::string, std::string> repairs;
};

TEST_F(Recovery, OneCurrentServerOfThreeHasTheWholeTreeAndItsContents) {
  start_cluster(source, 1);
  // Every later commit then needs server 2.
  source->kill_server(1);
  std::mt19937 random{3};
  change_tree(*source, random, 200);
  const std::string bytes(300'000, 'b');
  const std::filesystem::path local_path = sandbox.get_temporary_directory() / "local";
  take_value(replace_file(local_path, bytes, private_file_mode));
  run_report(*source, {"put", "--uid", "0", local_path, "/contents"});
  take_value(source->open_session().call(SetQuota{"/", 5000}));
  const Tree expected_tree = list_tree(*source);
  source->kill_servers({0, 2});

  ASSERT_NO_FATAL_FAILURE(recover_into_target({1, 2}));
  EXPECT_THAT(repairs, IsEmpty());
  EXPECT_THAT(report.at("uncertain_shards"), IsEmpty());
  const Tree tree = list_tree(*target);
  ASSERT_EQ(tree.size(), expected_tree.size());
  for (const auto& [path, expected] : expected_tree) {
    EXPECT_EQ(tree.at(path).inode, expected.inode) << path;
    EXPECT_EQ(tree.at(path).ownership, expected.ownership) << path;
    EXPECT_EQ(tree.at(path).size.transform([](const SizeGroup& group) { return group.size; }),
              expected.size.transform([](const SizeGroup& group) { return group.size; }))
        << path;
  }
  EXPECT_TRUE(target->run_cli({"cat", "--uid", "0", "/contents"}).standard_output == bytes);
  EXPECT_EQ(run_report(*target, {"scrub", "--objects"}).at("verified_object_count"), 1);
  Client client = target->open_session();
  // It changes no limit, and returns when the quota has counted its tree.
  take_value(client.call(SetQuota{"/"}));
  const Quota quota = take_value(client.call(GetQuota{"/"})).quotas.at(0);
  EXPECT_EQ(quota.file_limit, 5000U);
  EXPECT_EQ(quota.file_count, tree.size());

  std::filesystem::remove(backup_path);
  EXPECT_THAT(run_recover({2}).standard_output, HasSubstr(R"("uncertain_shards":[0,1,2,3,4,5])"));
}

TEST_F(Recovery, CopiesOfDifferentTimesBecomeOneTreeWithEveryInodeOfTheCurrentOnes) {
  start_cluster(source, 0);
  std::mt19937 random{1};
  change_tree(*source, random, 300);
  source->kill_server(1);
  source->save_data_copy(1);
  source->start_all_servers();
  change_tree(*source, random, 300);
  std::set<InodeId> current_inodes;
  for (const auto& [path, attributes] : list_tree(*source)) {
    if (std::to_underlying(get_home_shard(attributes.inode)) % 3 != 1)
      current_inodes.insert(attributes.inode);
  }
  source->kill_servers({0, 1, 2});
  source->restore_data_copy(1);

  ASSERT_NO_FATAL_FAILURE(recover_into_target({0, 1, 2}));
  for (const char* kind : {"dropped_name", "changed_link_count", "orphan", "recreated_directory"})
    RecordProperty(kind, static_cast<int>(repairs.count(kind)));
  EXPECT_FALSE(repairs.empty());
  const Tree tree = list_tree(*target);
  for (const auto& [path, attributes] : tree) current_inodes.erase(attributes.inode);
  EXPECT_THAT(current_inodes, IsEmpty());
  expect_reported_paths(tree);
  expect_usable_target(random);
}

TEST_F(Recovery, ShardsWithoutACopyAreReportedAndTheRestIsUsable) {
  start_cluster(source, 0);
  std::mt19937 random{2};
  change_tree(*source, random, 300);
  EXPECT_THAT(run_recover({0}).standard_error, HasSubstr("its server is running"));
  source->kill_servers({0, 1, 2});
  EXPECT_THAT(run_recover({1, 2}).standard_error, HasSubstr("no server has a copy of the root's shard"));
  EXPECT_FALSE(is_present(backup_path));

  ASSERT_NO_FATAL_FAILURE(recover_into_target({0, 2}));
  EXPECT_EQ(report.at("lost_shards"), json({1, 4}));
  expect_reported_paths(list_tree(*target));
  expect_usable_target(random);
  // The disks are unchanged.
  source->start_all_servers();
  wait_for_clean_tree(*source);
}

}  // namespace
}  // namespace fieldlock
