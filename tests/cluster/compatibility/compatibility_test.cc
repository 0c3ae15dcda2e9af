// Opens data that earlier releases wrote. The script write-fixture describes the archives.

#include <fcntl.h>

#include <regex>

#include "cli/cluster/cluster_files.h"
#include "client/content_calls.h"
#include "cluster/maintenance/maintenance_support.h"
#include "cluster/mount/mount_fixture.h"
#include "cluster/support/batch_process.h"
#include "cluster/support/controlled_cluster.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

using nlohmann::json;

constexpr std::uint32_t fixture_base_port = 9100;
constexpr std::uint32_t fixture_server_count = 3;
constexpr int load_directory_count = 6;

/// Returns `reply` without the keys that `expected` lacks, and with its entries in name order.
json normalize_reply(const json& reply, const json& expected) {
  json result;
  for (const auto& item : expected.items()) result[item.key()] = reply.value(item.key(), json{});
  if (result.contains("entries")) {
    std::ranges::sort(result["entries"].get_ref<json::array_t&>(), {},
                      [](const json& entry) { return entry.at("name").get<std::string>(); });
  }
  return result;
}

/// The parameter is the release.
class ReleasedData : public testing::TestWithParam<std::string> {
 protected:
  ReleasedData() {
    const std::string archive_path = fmt::format("{}/{}.tar.xz", FIXTURE_DIRECTORY, GetParam());
    const CommandResult result =
        ChildProcess{{"/bin/tar", "-xf", archive_path, "-C", fixture.get_path()}}.wait_for_exit();
    if (result.exit_code != 0) throw std::runtime_error{result.standard_error};
    expected = json::parse(take_value(read_file(fixture.get_path() / "expected.json")));
  }

  /// Moves the cluster and the data directory into `sandbox`. Only the configuration's ports change.
  void install_cluster(const ClusterSandbox& sandbox) const {
    std::filesystem::rename(fixture.get_path() / "cluster", sandbox.get_cluster_directory());
    std::filesystem::rename(fixture.get_path() / "contents", get_data_directory(sandbox));
    std::vector paths{sandbox.get_client_config_path()};
    for (std::uint32_t server = 0; server < fixture_server_count; ++server)
      paths.push_back(sandbox.get_server_directory(server) / "server.toml");
    for (const auto& path : paths) {
      std::string text = take_value(read_file(path));
      for (std::uint32_t offset = 0; offset < 3 * fixture_server_count; ++offset) {
        text = std::regex_replace(text, std::regex{fmt::format(":{}\"", fixture_base_port + offset)},
                                  fmt::format(":{}\"", sandbox.get_base_port() + offset));
      }
      take_value(replace_file(path, text, private_file_mode));
    }
  }

  [[nodiscard]] TestCluster start_released_cluster() const {
    return TestCluster{{}, [this](const ClusterSandbox& sandbox) { install_cluster(sandbox); }};
  }

  /// Since 0.3.0, a cluster tells its data directory from a copy, such as the one from the archive. This
  /// freezes it.
  static void bind_copied_directory(const TestCluster& cluster) {
    if (GetParam() >= "0.3.0") run_report(cluster, {"data-directory", "bind", get_data_directory(cluster)});
  }

  /// The totals come from the release, and the usage from a count of its inodes. Ends with a quota on the
  /// root.
  static void expect_usage_to_match_totals(Client& client) {
    const RecursiveTotals totals = take_value(client.call(Totals{"/"})).totals;
    UsageReply usage{.is_counting = true};
    while (usage.is_counting) usage = take_value(client.call(GetUsage{}));
    std::uint64_t byte_count = 0;
    for (const OwnerUsage& user : usage.users) byte_count += user.byte_count;
    EXPECT_EQ(byte_count, totals.byte_count);
    take_value(client.call(SetQuota{"/"}));
    const Quota quota = take_value(client.call(GetQuota{"/"})).quotas.at(0);
    EXPECT_EQ(quota.file_count, totals.file_count + totals.subdirectory_count);
    EXPECT_EQ(quota.byte_count, totals.byte_count);
  }

  void expect_recorded_replies(const TestCluster& cluster) const {
    BatchProcess batch{cluster.get_client_config_path()};
    ASSERT_GT(expected.at("calls").size(), 1000);
    for (const json& call : expected.at("calls")) {
      const json& reply = call.at("reply");
      ASSERT_EQ(normalize_reply(batch.call(call.at("request")), reply), normalize_reply(reply, reply))
          << call.at("request");
    }
  }

  /// Each worker's inode has one name: that of its last acknowledged step, or of the step in flight.
  void expect_acknowledged_renames(Client& client) const {
    std::multimap<std::size_t, int> steps_by_worker;
    for (int index = 0; index < load_directory_count; ++index) {
      const ListReply page = take_value(client.call(List{fmt::format("/load/{}", index)}));
      for (const DirectoryEntry& entry : page.entries)
        steps_by_worker.emplace(std::stoul(entry.name),
                                std::stoi(entry.name.substr(entry.name.find('-') + 1)));
    }
    const std::vector<int> step_counts = expected.at("acknowledged_step_counts");
    for (std::size_t worker = 0; worker < step_counts.size(); ++worker) {
      ASSERT_EQ(steps_by_worker.count(worker), 1) << "worker " << worker;
      EXPECT_THAT(steps_by_worker.find(worker)->second - step_counts[worker], testing::AnyOf(0, 1));
    }
  }

  /// Follows the steps of docs/guide/data-directory.md, with a short retention.
  static void migrate_to_store(const TestCluster& cluster) {
    bind_copied_directory(cluster);
    const json report = run_report(cluster, {"data-directory", "freeze", get_data_directory(cluster)});
    cluster.kill_servers({0, 1, 2});
    for (std::uint32_t server = 0; server < fixture_server_count; ++server) {
      const auto path = cluster.get_server_directory(server) / "server.toml";
      const std::string text =
          std::regex_replace(take_value(read_file(path)), std::regex{"content_retention_ms = \\d+\n"}, "");
      take_value(replace_file(
          path, "content_retention_ms = 1000\n" + text + report.at("store_table").get<std::string>(),
          private_file_mode));
    }
    cluster.start_all_servers();
  }

  static void expect_bytes(const TestCluster& cluster, const std::string& path, const std::string& bytes) {
    const CommandResult result = cluster.run_cli({"cat", "--uid", "0", "/" + path});
    EXPECT_TRUE(result.exit_code == 0 && result.standard_output == bytes) << path << result.standard_error;
  }

  void expect_recorded_bytes(const TestCluster& cluster) const {
    for (const auto& [name, text] : expected.at("contents").get<std::map<std::string, std::string>>())
      expect_bytes(cluster, "files/" + name, text);
  }

  static std::size_t count_bases(const TestCluster& cluster) {
    std::size_t base_count = 0;
    for (const auto& bucket : std::filesystem::directory_iterator{get_data_directory(cluster)}) {
      if (std::isdigit(bucket.path().filename().string().front()) != 0)
        base_count += std::ranges::distance(std::filesystem::directory_iterator{bucket});
    }
    return base_count;
  }

  /// Returns the bytes of the files of the killed mount, by path.
  [[nodiscard]] std::map<std::string, std::string> get_unfinished_contents() const {
    std::map<std::string, std::string> contents;
    for (const auto& [name, file] :
         expected.value("unfinished", json::object()).get<std::map<std::string, json>>()) {
      std::string bytes(file.at("size").get<std::size_t>(), '\0');
      for (const auto& [offset, text] :
           file.at("ranges").get<std::vector<std::pair<std::size_t, std::string>>>())
        bytes.replace(offset, text.size(), text);
      contents["scratch/unfinished/" + name] = std::move(bytes);
    }
    return contents;
  }

  TemporaryDirectory fixture;
  json expected;
};

/// Before 0.2.0, the servers recorded neither their data directory nor the removals of contents.
using UnboundReleasedData = ReleasedData;
using BoundReleasedData = ReleasedData;
/// Since 0.4.1, the archive has the files of a killed mount.
using UnfinishedReleasedData = ReleasedData;

std::string format_test_name(const testing::TestParamInfo<std::string>& release) {
  return std::regex_replace(release.param, std::regex{"\\."}, "_");
}

INSTANTIATE_TEST_SUITE_P(Release, ReleasedData, testing::Values("0.1.0", "0.2.0", "0.3.0", "0.4.1"),
                         format_test_name);
INSTANTIATE_TEST_SUITE_P(Release, UnboundReleasedData, testing::Values("0.1.0"), format_test_name);
INSTANTIATE_TEST_SUITE_P(Release, BoundReleasedData, testing::Values("0.2.0", "0.3.0", "0.4.1"),
                         format_test_name);
INSTANTIATE_TEST_SUITE_P(Release, UnfinishedReleasedData, testing::Values("0.4.1"), format_test_name);

TEST_P(ReleasedData, KilledClusterRecoversAndAcceptsWrites) {
  const TestCluster cluster = start_released_cluster();
  Client client = cluster.open_session();
  expect_recorded_replies(cluster);
  expect_acknowledged_renames(client);
  wait_for_clean_tree(cluster);

  expect_usage_to_match_totals(client);
  take_value(client.call(Chmod{"/scratch/locked", 0600}));
  EXPECT_EQ(get_result_status(client.call(Create{"/tree/split/1.bam.tmp"})), Status::exists);
  take_value(client.call(Rename{"/tree/split/1.bam.tmp", "/tree/split/1.bam"}));
  const CommandResult removal =
      cluster.run_cli({"rm", "-r", "--uid", "0", "/tree", "/files", "/load", "/scratch"});
  EXPECT_EQ(removal.exit_code, 0) << removal.standard_error;
  wait_for_clean_tree(cluster);
  EXPECT_EQ(take_value(client.call(Totals{"/"})).totals, RecursiveTotals{});
  EXPECT_THAT(take_value(client.call(GetUsage{})).users, testing::ElementsAre(OwnerUsage{0, 1, 0}));
}

TEST_P(ReleasedData, EmptyServerRebuildsFromReleasedStores) {
  const TestCluster cluster{{}, [this](const ClusterSandbox& sandbox) {
                              install_cluster(sandbox);
                              std::filesystem::remove_all(sandbox.get_server_directory(0) / "data");
                            }};
  Client client = cluster.open_session();
  expect_recorded_replies(cluster);
  expect_acknowledged_renames(client);
  wait_for_clean_tree(cluster);
}

TEST_P(ReleasedData, BackupRestores) {
  const TestCluster cluster;
  run_report(cluster, {"restore", fixture.get_path() / "tree.backup"});
  wait_for_clean_tree(cluster);
  expect_recorded_replies(cluster);
  Client client = cluster.open_session();
  expect_usage_to_match_totals(client);
}

TEST_P(ReleasedData, MountReadsAndExtendsTheContents) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const TestCluster cluster = start_released_cluster();
  bind_copied_directory(cluster);
  const TestMount first{cluster, "first"};
  const TestMount second{cluster, "second"};
  const std::map<std::string, std::string> contents = expected.at("contents");
  ASSERT_FALSE(contents.empty());
  for (const auto& [name, text] : contents) {
    EXPECT_TRUE(read_path(first.get_path("files/" + name)) == text) << name;
    write_text(open_path(first.get_path("files/" + name), O_WRONLY | O_APPEND), "appended");
    EXPECT_TRUE(read_path(second.get_path("files/" + name)) == text + "appended") << name;
  }
}

TEST_P(UnfinishedReleasedData, MountReadsTheFilesOfAKilledMount) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const TestCluster cluster = start_released_cluster();
  bind_copied_directory(cluster);
  const TestMount mount{cluster, "mount"};
  ASSERT_EQ(get_unfinished_contents().size(), 2);
  for (const auto& [path, bytes] : get_unfinished_contents())
    EXPECT_TRUE(read_path(mount.get_path(path)) == bytes) << path;
  EXPECT_FALSE(std::filesystem::exists(mount.get_path("scratch/unfinished/removed")));
}

TEST_P(ReleasedData, AFrozenDirectoryBecomesTheStore) {
  const TestCluster cluster = start_released_cluster();
  migrate_to_store(cluster);
  expect_recorded_bytes(cluster);
  for (const auto& [path, bytes] : get_unfinished_contents()) expect_bytes(cluster, path, bytes);
  wait_for_clean_tree(cluster);
  EXPECT_EQ(run_report(cluster, {"data-directory", "bind", get_data_directory(cluster)}).at("problem_count"),
            0);

  Client client = cluster.open_session();
  take_value(client.call(SetSize{"/files/plain", 7}));
  take_value(client.call(SetSize{"/files/plain", 9}));
  expect_bytes(cluster, "files/plain", std::string{"plainpl\0\0", 9});
  run_report(cluster, {"data-directory", "freeze", get_data_directory(cluster)});
  EXPECT_THAT(run_report(cluster, {"store", "status"}).at("warnings"), testing::IsEmpty());
}

TEST_P(UnfinishedReleasedData, BasesAreDeletedAfterTheLastBackupThatNeedsThem) {
  const TestCluster cluster = start_released_cluster();
  migrate_to_store(cluster);
  const std::size_t base_count = count_bases(cluster);
  const std::string backup_path = fixture.get_path() / "migrated.backup";
  const std::string backup_id = run_report(cluster, {"backup", backup_path}).at("id");
  run_report(cluster, {"rm", "-r", "--uid", "0", "/files", "/scratch"});
  Client client = cluster.open_session();
  const std::unique_ptr<ContentCalls> calls = make_content_calls(client);
  const auto wait_for_base_count = [&](const auto& matcher) {
    return wait_until([&] {
      calls->call_async(RetentionReport{}, {}, [](const Result<RetentionReport::Reply>& /*result*/) {});
      return testing::Value(count_bases(cluster), matcher);
    });
  };
  const auto restore_and_check = [&](const std::string& path, const std::string& needed_backup) {
    const TestCluster clone{{.server_count = 1}, [&](const ClusterSandbox& sandbox) {
                              ClusterConfigs configs = take_value(create_cluster_configs(
                                  {"127.0.0.1"}, {.base_port = sandbox.get_base_port(),
                                                  .shard_count = 6,
                                                  .store = StoreConfig{{get_data_directory(cluster)}}}));
                              configs.servers.front().uses_realtime_threads = false;
                              take_value(write_cluster_configs(sandbox.get_cluster_directory(), configs));
                            }};
    run_report(clone, {"restore", path});
    expect_recorded_bytes(clone);
    const std::string dependent =
        "cluster." + run_report(clone, {"store", "status"}).at("epoch").get<std::string>();
    run_report(cluster, {"backups", "forget", needed_backup, dependent});
    run_report(cluster, {"backups", "release", needed_backup});
  };

  const json migration = run_report(cluster, {"backups", "list"}).at("backups").at(0);
  ASSERT_EQ(migration.at("state"), "migration");
  run_report(cluster, {"store", "sweep"});
  EXPECT_EQ(count_bases(cluster), base_count);
  restore_and_check(fixture.get_path() / "tree.backup", migration.at("id"));
  // These were removed before the migration.
  EXPECT_TRUE(wait_for_base_count(testing::Lt(base_count)));
  restore_and_check(backup_path, backup_id);
  EXPECT_TRUE(wait_for_base_count(testing::Eq(0U))) << count_bases(cluster);
}

TEST_P(UnfinishedReleasedData, AMissingOrShortBaseIsReportedAndGivesEio) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const TestCluster cluster = start_released_cluster();
  const std::filesystem::path directory = get_data_directory(cluster);
  const auto inode =
      std::to_underlying(take_value(cluster.open_session().stat("/files/plain")).attributes.inode);
  const std::filesystem::path base = directory / fmt::format("{}/{}", inode % 4093, inode);
  const auto read_problem = [](const json& report) {
    return report.at("problems").size() == 1 ? report.at("problems").at(0).at("kind") : report;
  };
  std::filesystem::resize_file(base, 2);
  EXPECT_EQ(read_problem(run_report(cluster, {"data-directory", "bind", directory}, 4)), "short_contents");
  TestMount mount{cluster, "mount"};
  mount.allow_diagnostics("fieldlock: ");
  EXPECT_EQ(try_read_path(mount.get_path("files/plain")), "EIO");
  std::filesystem::remove(base);
  EXPECT_EQ(read_problem(run_report(cluster, {"scrub", "--data-directory", directory}, 4)),
            "missing_contents");
  EXPECT_EQ(try_read_path(mount.get_path("files/plain")), "EIO");
  write_path(mount.get_path("files/plain"), "again");
  EXPECT_EQ(read_path(mount.get_path("files/plain")), "again");
}

TEST_P(UnfinishedReleasedData, AForcedBindingReplacesALostDirectory) {
  const TestCluster cluster = start_released_cluster();
  const std::filesystem::path directory = get_data_directory(cluster);
  std::filesystem::remove_all(directory);
  EXPECT_EQ(cluster.run_cli({"data-directory", "bind", directory}).exit_code, 1);
  EXPECT_GT(run_report(cluster, {"data-directory", "bind", "--force", directory}, 4).at("problem_count"), 0);
  run_report(cluster, {"data-directory", "freeze", directory});
}

TEST_P(UnboundReleasedData, FirstMountAcceptsANewDirectoryOnlyWithoutContents) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const TestCluster cluster = start_released_cluster();
  const std::filesystem::path new_directory = fixture.get_path() / "new";
  EXPECT_THAT(get_mount_refusal(cluster, new_directory), testing::HasSubstr("is empty or absent"));
  run_report(cluster, {"rm", "-r", "--uid", "0", "/files"});
  EXPECT_EQ(get_mount_refusal(cluster, new_directory), "");
}

TEST_P(BoundReleasedData, MountRefusesANewDirectory) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const TestCluster cluster = start_released_cluster();
  EXPECT_THAT(get_mount_refusal(cluster, fixture.get_path() / "new"), testing::HasSubstr("data directory"));
  if (GetParam() >= "0.3.0")
    EXPECT_THAT(get_mount_refusal(cluster, get_data_directory(cluster)), testing::HasSubstr("another copy"));
  bind_copied_directory(cluster);
  EXPECT_EQ(get_mount_refusal(cluster, get_data_directory(cluster)), "");
}

TEST_P(ReleasedData, RestoredBackupBindsToTheDataDirectory) {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount";
  const TestCluster cluster;
  const std::filesystem::path directory = fixture.get_path() / "contents";
  EXPECT_THAT(get_mount_refusal(cluster, directory), testing::HasSubstr("another cluster"));
  run_report(cluster, {"restore", fixture.get_path() / "tree.backup"});
  EXPECT_THAT(get_mount_refusal(cluster, directory), testing::HasSubstr("data-directory bind"));
  run_report(cluster, {"data-directory", "bind", directory});
  const TestMount mount{cluster, "mount", directory};
  for (const auto& [name, text] : expected.at("contents").get<std::map<std::string, std::string>>())
    EXPECT_TRUE(read_path(mount.get_path("files/" + name)) == text) << name;
}

}  // namespace
}  // namespace fieldlock
