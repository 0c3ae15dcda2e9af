#pragma once

#include "cli/cluster/cluster_files.h"
#include "client/content_calls.h"
#include "cluster/maintenance/maintenance_support.h"
#include "common/config/files.h"

namespace fieldlock {

/// Writes the files of a cluster of one server, with `store` and a short retention.
inline void write_configs(const ClusterSandbox& sandbox, const std::optional<StoreConfig>& store) {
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

}  // namespace fieldlock
