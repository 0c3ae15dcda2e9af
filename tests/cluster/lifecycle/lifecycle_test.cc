#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "cluster/support/batch_process.h"
#include "cluster/support/test_cluster.h"
#include "common/config/files.h"
#include "common/config/server_lock.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class LifecycleTest : public ::testing::Test {
 protected:
  std::string call_on_file(const std::string& operation, std::uint32_t server) const {
    BatchProcess batch{cluster.get_client_config_path()};
    return batch.call({{"op", operation}, {"path", "/file"}, {"session_server", server}}).at("status");
  }

  TestCluster cluster;
};

TEST_F(LifecycleTest, FirstStartEndsWithEachShardOnItsPreferredLeader) {
  const ClusterStatus status = cluster.open_cluster().get_status().value();
  EXPECT_EQ(status.failure_tolerance, 1U);
  EXPECT_EQ(status.lease_ms, default_lease_ms);
  EXPECT_THAT(status.servers,
              ::testing::ElementsAre(::testing::Field(&ServerReport::preferred_shard_count, 11U),
                                     ::testing::Field(&ServerReport::preferred_shard_count, 11U),
                                     ::testing::Field(&ServerReport::preferred_shard_count, 10U)));
}

TEST_F(LifecycleTest, StartLaunchesOnlyTheMissingServerAndKeepsTheSettings) {
  ASSERT_EQ(call_on_file("create", 0), "ok");
  const pid_t running_pid = cluster.get_server_pid(0);
  cluster.kill_server(1);
  cluster.wipe_server(1);
  const auto report = start_cluster({.directory = cluster.get_cluster_directory(), .server_count = 5});
  ASSERT_TRUE(report) << report.error();
  EXPECT_EQ(report->started_server_count, 1U);
  EXPECT_THAT(report->warnings, ::testing::ElementsAre(HasSubstr("ignored --servers 5")));
  EXPECT_EQ(cluster.get_server_pid(0), running_pid);
  EXPECT_EQ(call_on_file("stat", 1), "ok");
}

TEST_F(LifecycleTest, StopEndsAPausedServerCleanlyAndKeepsTheData) {
  ASSERT_EQ(call_on_file("create", 0), "ok");
  cluster.pause_server(2);
  EXPECT_EQ(stop_cluster(cluster.get_cluster_directory()), 3U);
  EXPECT_THAT(cluster.read_server_log(2), HasSubstr("stopping"));
  cluster.start_all_servers();
  EXPECT_EQ(call_on_file("stat", 2), "ok");
}

TEST_F(LifecycleTest, ACoreDumpOmitsTheReservedAddressSpaceOfTheHeap) {
  constexpr std::uint64_t max_mapping_kib = std::uint64_t{64} << 20U;
  std::ifstream mappings{fmt::format("/proc/{}/smaps", cluster.get_server_pid(0))};
  ASSERT_TRUE(mappings.is_open());
  std::uint64_t size_kib = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (line.starts_with("Size:")) size_kib = std::stoull(line.substr(line.find(' ')));
    // The flag hg (MADV_HUGEPAGE) distinguishes the heap from the shadow memory of a sanitizer.
    if (line.starts_with("VmFlags:") && line.contains(" hg") && !line.contains(" dd"))
      EXPECT_LT(size_kib, max_mapping_kib);
  }
}

TEST_F(LifecycleTest, StatusFindsTheClusterByItsDirectory) {
  const CommandResult result =
      run_executable("fieldlock", {"cluster", "status", "--directory", cluster.get_cluster_directory()});
  EXPECT_THAT(result.standard_output, ::testing::HasSubstr("of 32 shards serve")) << result.standard_error;
}

TEST_F(LifecycleTest, StopIgnoresAStalePidFile) {
  cluster.kill_server(0);
  BatchProcess bystander{cluster.get_client_config_path()};
  ASSERT_TRUE(replace_file(cluster.get_server_directory(0) / "pid", std::to_string(bystander.get_pid()),
                           public_file_mode));
  EXPECT_EQ(stop_cluster(cluster.get_cluster_directory()), 2U);
  EXPECT_EQ(bystander.wait_for_exit().exit_code, 0);
}

TEST_F(LifecycleTest, AServerWithoutItsJournalCatchesUp) {
  ASSERT_EQ(call_on_file("create", 0), "ok");
  cluster.kill_server(0);
  std::filesystem::remove_all(cluster.get_server_directory(0) / "data" / "journal");
  cluster.start_all_servers();
  EXPECT_THAT(cluster.read_server_log(0), HasSubstr("the journal is missing"));
  cluster.kill_server(1);
  EXPECT_EQ(call_on_file("stat", 0), "ok");
}

TEST_F(LifecycleTest, AMovedServerDirectoryRunsInTheForegroundUntilSigterm) {
  cluster.kill_server(2);
  const auto moved = cluster.get_temporary_directory() / "moved";
  std::filesystem::rename(cluster.get_server_directory(2), moved);
  ChildProcess server{{get_executable_path("fieldlockd"), "--config", moved / "server.toml"}};
  const Cluster client = cluster.open_cluster();
  ASSERT_TRUE(wait_until([&] { return client.get_status().value().servers[2].state == ServerState::up; }));
  EXPECT_EQ(read_file(moved / "pid"), fmt::format("{}\n", server.get_pid()));
  server.send_signal(SIGTERM);
  EXPECT_EQ(server.wait_for_exit().exit_code, 0);
  EXPECT_FALSE(find_running_server(moved));
}

}  // namespace
}  // namespace fieldlock
