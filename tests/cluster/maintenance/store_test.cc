// Collection, backups and restores of real clusters with a content store.

#include "cli/cluster/cluster_files.h"
#include "client/content_calls.h"
#include "cluster/maintenance/maintenance_support.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

/// Writes the files of a cluster of one server, with `store` and a short retention.
void write_configs(const ClusterSandbox& sandbox, const std::optional<StoreConfig>& store) {
  ClusterConfigs configs = take_value(create_cluster_configs(
      {"127.0.0.1"}, {.base_port = sandbox.get_base_port(), .shard_count = 2, .store = store}));
  configs.servers.front().content_retention_ms = 1000;
  configs.servers.front().uses_realtime_threads = false;
  take_value(write_cluster_configs(sandbox.get_cluster_directory(), configs));
}

class StoreMaintenance : public testing::TestWithParam<TestStore> {
 protected:
  void SetUp() override {
    if (GetParam() == TestStore::s3) SKIP_WITHOUT_S3_SERVER();
    store.emplace(store_sandbox, GetParam());
    start_cluster(source);
    put_file(*source, "/block", block_bytes);
    put_file(*source, "/pack", pack_bytes);
  }

  void start_cluster(std::optional<TestCluster>& cluster) const {
    cluster.emplace(TestClusterOptions{.server_count = 1}, [&](const ClusterSandbox& sandbox) {
      write_configs(sandbox, store->get_store_config());
    });
  }

  void put_file(const TestCluster& cluster, const std::string& path, const std::string& bytes) const {
    const std::filesystem::path local_path = store_sandbox.get_temporary_directory() / "local";
    take_value(replace_file(local_path, bytes, private_file_mode));
    run_report(cluster, {"put", "--uid", "0", local_path, path});
  }

  void expect_files(const TestCluster& cluster) const {
    const CommandResult result = cluster.run_cli({"cat", "--uid", "0", "/block", "/pack"});
    EXPECT_TRUE(result.standard_output == block_bytes + pack_bytes) << result.standard_error;
  }

  /// The sweep takes the duplicates that a slow store causes. The reports let retentions advance.
  void wait_for_object_count(const TestCluster& cluster, std::size_t object_count) const {
    Client client = cluster.open_session();
    const std::unique_ptr<ContentCalls> calls = make_content_calls(client);
    require_condition(fmt::format("the store has {} objects", object_count), [&] {
      calls->call_async(RetentionReport{}, {}, [](const Result<RetentionReport::Reply>& /*result*/) {});
      run_report(cluster, {"store", "sweep"});
      return store->list_store_objects().size() == object_count;
    });
  }

  const std::string block_bytes = std::string(300'000, 'b');
  const std::string pack_bytes = std::string(3000, 'p');
  ClusterSandbox store_sandbox;
  std::optional<SandboxStore> store;
  std::optional<TestCluster> source;
  const std::string backup_path = store_sandbox.get_temporary_directory() / "tree.backup";
};

INSTANTIATE_TEST_SUITE_P(Store, StoreMaintenance, testing::Values(TestStore::directory, TestStore::s3),
                         [](const auto& kind) { return kind.param == TestStore::s3 ? "S3" : "Directory"; });

TEST_P(StoreMaintenance, ARestoreHasTheBackupsBytesAndTheStoreEndsEmpty) {
  const std::string id = run_report(*source, {"backup", backup_path}).at("id");
  put_file(*source, "/block", std::string(200'000, 'n'));
  run_report(*source, {"rm", "--uid", "0", "/pack"});

  std::optional<TestCluster> clone;
  start_cluster(clone);
  const json source_epoch = run_report(*clone, {"restore", backup_path}).at("source_epoch");
  expect_files(*clone);
  EXPECT_EQ(run_report(*clone, {"scrub", "--objects"}).at("verified_object_count"), 2);
  put_file(*clone, "/block", "short");
  EXPECT_THAT(clone->run_cli({"store", "adopt", source_epoch}).standard_error,
              HasSubstr("repeat the command with --destroy-other-cluster"));
  EXPECT_THAT(clone->run_cli({"store", "adopt", source_epoch, "--destroy-other-cluster"}).standard_error,
              HasSubstr("is running"));
  EXPECT_TRUE(source->run_cli({"cat", "--uid", "0", "/block"}).standard_output == std::string(200'000, 'n'));
  const std::string dependent =
      "cluster." + run_report(*clone, {"store", "status"}).at("epoch").get<std::string>();
  clone.reset();

  run_report(*source, {"rm", "--uid", "0", "/block"});
  wait_for_object_count(*source, 2);
  const json backups = run_report(*source, {"backups", "list"}).at("backups");
  ASSERT_THAT(backups, SizeIs(1));
  EXPECT_EQ(backups[0].at("state"), "complete");
  EXPECT_THAT(backups[0].at("dependents"), ElementsAre(dependent));
  EXPECT_THAT(source->run_cli({"backups", "release", id}).standard_error, HasSubstr(dependent));
  run_report(*source, {"backups", "forget", id, dependent});
  run_report(*source, {"backups", "release", id});
  wait_for_object_count(*source, 0);
}

TEST_P(StoreMaintenance, ACopyOfTheServersDirectoriesIsRecognized) {
  run_report(*source, {"store", "sweep"});
  source->kill_server(0);
  const std::filesystem::path data_path = source->get_server_directory(0) / "data";
  const std::filesystem::path original_path = source->get_server_directory(0) / "original";
  std::filesystem::rename(data_path, original_path);
  std::filesystem::copy(original_path, data_path, std::filesystem::copy_options::recursive);
  source->start_all_servers();
  require_condition("the status has a warning", [&] {
    return source->run_cli({"cluster", "status"}).standard_output.contains("were copied or moved");
  });
  EXPECT_EQ(run_report(*source, {"store", "status"}).at("ownership"), "moved");
  expect_files(*source);

  source->kill_server(0);
  std::filesystem::remove_all(data_path);
  std::filesystem::rename(original_path, data_path);
  source->start_all_servers();
  run_report(*source, {"rm", "--uid", "0", "/block", "/pack"});
  wait_for_object_count(*source, 0);
}

}  // namespace
}  // namespace fieldlock
