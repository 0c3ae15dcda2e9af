#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "cluster/support/test_cluster.h"
#include "common/config/files.h"
#include "common/config/server_lock.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

/// Creates files through one session and reads each through another. Both know only the initial servers.
class Load {
 public:
  explicit Load(const TestCluster& cluster)
      : writer_(cluster.open_session(0)), reader_(cluster.open_session(1)) {
    thread_ = std::jthread{[this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) create_file();
    }};
  }

  [[nodiscard]] bool wait_for_progress() const {
    const std::size_t target_count = file_count_ + 20;
    return wait_until([&] { return file_count_ >= target_count; }, 120s);
  }

  /// Returns the number of files.
  std::size_t stop() {
    thread_ = {};
    return file_count_;
  }

  static std::string make_path(std::size_t index) { return "/file-" + std::to_string(index); }

 private:
  void create_file() {
    const CallOptions options{.timeout = 120s};
    const std::string path = make_path(file_count_);
    // The reader caches the absence, which the create must revoke.
    const auto absence = reader_.stat(path, Groups::all, options);
    EXPECT_TRUE(!absence && absence.error().status == Status::not_found) << path;
    EXPECT_TRUE(writer_.call(Create{path}, options).has_value()) << path;
    EXPECT_TRUE(reader_.stat(path, Groups::all, options).has_value()) << path;
    ++file_count_;
    std::this_thread::sleep_for(5ms);
  }

  Client writer_;
  Client reader_;
  std::atomic<std::size_t> file_count_ = 0;
  std::jthread thread_;
};

class MembershipTest : public ::testing::Test {
 protected:
  CommandResult run_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "cluster");
    arguments.insert(arguments.end(), {"--directory", cluster.get_cluster_directory().string()});
    return cluster.run_cli(std::move(arguments));
  }

  void expect_success(std::vector<std::string> arguments) const {
    const CommandResult result = run_command(std::move(arguments));
    EXPECT_EQ(result.exit_code, 0) << result.standard_error;
  }

  [[nodiscard]] ClusterStatus get_status() const { return cluster.open_cluster().get_status(30s).value(); }

  [[nodiscard]] std::ptrdiff_t count_relinked_servers() const {
    return std::ranges::count_if(get_status().servers, [](const ServerReport& report) {
      return report.state == ServerState::up && report.build_version.ends_with("+12345678");
    });
  }

  TestCluster cluster{{.lease_ms = 800}};
};

TEST_F(MembershipTest, ClientsOutliveAllInitialServers) {
  Load load{cluster};
  ASSERT_TRUE(load.wait_for_progress());
  expect_success({"add-server", "--servers", "2"});
  cluster.kill_server(2);
  expect_success({"replace-server", "2"});
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.failure_tolerance, 2U);
  EXPECT_EQ(status.servers.at(2).state, ServerState::removed);
  ASSERT_TRUE(wait_until(
      [&] { return std::ranges::count(get_status().servers, ServerState::up, &ServerReport::state) == 5; }));
  cluster.kill_server(0);
  cluster.kill_server(1);
  ASSERT_TRUE(load.wait_for_progress());
  const std::size_t file_count = load.stop();

  expect_success({"stop"});
  std::filesystem::remove_all(cluster.get_server_directory(2));
  cluster.wipe_server(0);
  cluster.wipe_server(1);
  expect_success({"start"});
  Client client = cluster.open_session();
  for (std::size_t index = 0; index < file_count; ++index)
    ASSERT_TRUE(client.stat(Load::make_path(index)).has_value()) << index;
}

TEST_F(MembershipTest, DrainsResumesAndRemovesUnderLoad) {
  Load load{cluster};
  expect_success({"drain", "0"});
  const ServerReport drained = get_status().servers.at(0);
  EXPECT_EQ(drained.state, ServerState::drained);
  EXPECT_EQ(drained.led_shard_count, 0U);
  EXPECT_TRUE(wait_until([&] { return cluster.is_healthy({{0, ServerState::drained}}); }));
  EXPECT_FALSE(cluster.is_healthy());
  ASSERT_TRUE(load.wait_for_progress());
  expect_success({"resume", "0"});
  EXPECT_EQ(get_status().failure_tolerance, 1U);
  expect_success({"remove-server", "1"});
  EXPECT_FALSE(find_running_server(cluster.get_server_directory(1)));
  EXPECT_TRUE(load.wait_for_progress());
  EXPECT_THAT(run_command({"resume", "1"}).standard_error, HasSubstr("server 1 is removed"));
}

TEST_F(MembershipTest, UpgradesAndDowngradesUnderLoad) {
  Load load{cluster};
  // Three servers cannot keep their failure tolerance while one is drained, and four can.
  expect_success({"upgrade", "--executable", get_executable_path("fieldlockd-relinked")});
  EXPECT_EQ(count_relinked_servers(), 3);
  EXPECT_EQ(get_status().membership_version, 0U);
  expect_success({"add-server"});
  EXPECT_THAT(run_command({"upgrade", "0", "1", "2"}).standard_output, HasSubstr("Draining server 2"));
  EXPECT_EQ(count_relinked_servers(), 0);
  EXPECT_TRUE(cluster.is_healthy());
  EXPECT_TRUE(load.wait_for_progress());
}

// See the script interrupted_replacement_after_cluster_stop.
TEST_F(MembershipTest, AStoppedClusterStartsAlthoughItsFilesLackTheReplacementOfABrokenServer) {
  namespace fs = std::filesystem;
  const fs::path directory = cluster.get_cluster_directory();
  const fs::path old_files = directory.parent_path() / "old-files";
  // Without options, this omits the subdirectories.
  fs::copy(directory, old_files);
  cluster.kill_server(2);
  expect_success({"replace-server", "2"});
  expect_success({"stop"});
  fs::remove(directory / "membership");
  fs::copy(old_files, directory, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  fs::remove_all(cluster.get_server_directory(2) / "data");
  fs::create_symlink(directory / "lost-disk/data", cluster.get_server_directory(2) / "data");

  expect_success({"start"});
  EXPECT_EQ(get_status().servers.at(2).state, ServerState::removed);
}

TEST_F(MembershipTest, UpgradeStopsAtTheFirstFailure) {
  const std::string failed_command = "echo $FIELDLOCK_SERVER_ID $FIELDLOCK_SERVER_HOST; false";
  EXPECT_EQ(run_command({"upgrade", "--restart-command", failed_command}).standard_output,
            "Restarting server 0\n0 127.0.0.1\n");
  EXPECT_THAT(run_command({"upgrade", "--executable", "/bin/false"}).standard_error,
              HasSubstr("stopped at server 0: it exited"));
  EXPECT_THAT(run_command({"upgrade", "1"}).standard_error, HasSubstr("server 0 is not up"));
  EXPECT_TRUE(cluster.is_running(1) && cluster.is_running(2));

  expect_success({"stop"});
  EXPECT_THAT(cluster.run_cli({"cluster", "status", "--json"}).standard_output,
              HasSubstr(R"("lease_ms":null)"));
  EXPECT_THAT(cluster.run_cli({"cluster", "status"}).standard_output, HasSubstr("No server answers"));
}

TEST_F(MembershipTest, NamedHostsJoinOnceTheyAreStarted) {
  expect_success({"add-server", "--hosts", "localhost,localhost", "--racks", "a,b"});
  EXPECT_TRUE(get_status().is_membership_changing);
  cluster.restart_server(3);
  expect_success({"remove-server", "4"});
  expect_success({"wait"});
  EXPECT_TRUE(wait_until([&] { return get_status().servers.at(3).preferred_shard_count == 8; }));
}

TEST_F(MembershipTest, BadInputChangesNothing) {
  EXPECT_THAT(run_command({"drain", "3"}).standard_error, HasSubstr("server 3 does not exist"));
  EXPECT_THAT(run_command({"remove-server", "0", "1", "2"}).standard_error,
              HasSubstr("no server would be left"));
  EXPECT_THAT(run_command({"add-server", "--racks", "a,b"}).standard_error, HasSubstr("--racks"));
  std::filesystem::remove(cluster.get_cluster_directory() / "authority.toml");
  EXPECT_THAT(run_command({"add-server"}).standard_error, HasSubstr("authority.toml"));
  EXPECT_EQ(get_status().membership_version, 0U);

  cluster.kill_server(0);
  ASSERT_TRUE(replace_file(cluster.get_server_directory(0) / "membership", "damaged", public_file_mode));
  EXPECT_THAT(run_command({"start"}).standard_error, HasSubstr("membership is damaged"));
}

}  // namespace
}  // namespace fieldlock
