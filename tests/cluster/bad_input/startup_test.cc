#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <sstream>

#include "cluster/support/test_cluster.h"
#include "common/config/files.h"
#include "common/config/server_config.h"
#include "common/config/server_lock.h"
#include "common/net/listener.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class StartupTest : public ::testing::Test {
 protected:
  void init_three_servers() const {
    ASSERT_TRUE(init_cluster(directory, {"127.0.0.1", "127.0.0.1", "127.0.0.1"}, {.base_port = base_port}));
  }

  /// Returns the contents of each file under the cluster directory.
  std::map<std::string, std::string> read_files() const {
    std::map<std::string, std::string> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator{directory}) {
      // The disk reserve exceeds the size limit of read_file.
      std::ostringstream contents;
      if (entry.is_regular_file()) contents << std::ifstream{entry.path()}.rdbuf();
      files[entry.path()] = std::move(contents).str();
    }
    return files;
  }

  /// Expects server 0 to fail with `message`, and to change no file.
  void expect_server_failure(const std::string& message) const {
    const auto files = read_files();
    const CommandResult result = run_executable("fieldlockd", {"--config", config_path});
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(message));
    EXPECT_TRUE(read_files() == files);
  }

  CommandResult run_start(std::vector<std::string> options) const {
    options.insert(options.begin(), {"cluster", "start", "--directory", directory});
    return run_executable("fieldlock", std::move(options));
  }

  Descriptor occupy_port(std::uint16_t offset) const {
    return open_listening_socket({"127.0.0.1", static_cast<std::uint16_t>(base_port + offset)}).value();
  }

  ClusterSandbox sandbox;
  std::uint16_t base_port = sandbox.get_base_port();
  std::filesystem::path directory = sandbox.get_cluster_directory();
  std::filesystem::path config_path = sandbox.get_server_directory(0) / "server.toml";
};

TEST_F(StartupTest, FilesWithPrivateKeysAreReadableOnlyByTheirOwner) {
  using std::filesystem::perms;
  init_three_servers();
  int key_count = 0;
  for (const auto& [path, contents] : read_files()) {
    if (!contents.contains("PRIVATE KEY")) continue;
    ++key_count;
    EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write) << path;
  }
  EXPECT_EQ(key_count, 5);
}

TEST_F(StartupTest, InitKeepsAnExistingCluster) {
  init_three_servers();
  const auto files = read_files();
  EXPECT_FALSE(init_cluster(directory, {"127.0.0.1"}, {}));
  EXPECT_TRUE(read_files() == files);
}

TEST_F(StartupTest, InitRejectsBadSettings) {
  EXPECT_FALSE(init_cluster(directory, {}, {}));
  EXPECT_FALSE(init_cluster(directory, {"a", ""}, {}));
  EXPECT_FALSE(init_cluster(directory, {"a:80"}, {}));
  EXPECT_FALSE(init_cluster(directory, {"a"}, {.base_port = 65535}));
  EXPECT_FALSE(init_cluster(directory, {"a"}, {.lease_ms = 0}));
  EXPECT_FALSE(init_cluster(directory, {"a", "b"}, {.failure_tolerance = 1}));
  EXPECT_FALSE(is_present(directory));
}

TEST_F(StartupTest, ServerNamesAnUnknownKey) {
  init_three_servers();
  ASSERT_TRUE(
      replace_file(config_path, "cache_size = 1\n" + read_file(config_path).value(), private_file_mode));
  expect_server_failure(R"(unknown key "cache_size")");
}

TEST_F(StartupTest, ServerRejectsTheCertificateOfAnotherServer) {
  init_three_servers();
  ServerConfig config = read_server_config(config_path).value();
  config.server = ServerId{1};
  ASSERT_TRUE(write_server_config(config_path, config));
  expect_server_failure(R"(certificate names "server-0", but server_id requires "server-1")");
}

TEST_F(StartupTest, ServerReportsAPortInUse) {
  init_three_servers();
  const Descriptor socket = occupy_port(1);
  expect_server_failure(fmt::format("127.0.0.1:{}: Address already in use", base_port + 1));
}

TEST_F(StartupTest, ServerRejectsTheDataOfAnotherServer) {
  init_three_servers();
  ASSERT_EQ(run_start({}).exit_code, 0);
  ASSERT_EQ(stop_cluster(directory), 3U);
  std::filesystem::remove_all(sandbox.get_server_directory(0) / "data");
  std::filesystem::rename(sandbox.get_server_directory(1) / "data", sandbox.get_server_directory(0) / "data");
  expect_server_failure("belongs to server 1");
}

TEST_F(StartupTest, ASecondServerLeavesTheFirstAlone) {
  ASSERT_EQ(run_start({"--servers", "1", "--base-port", std::to_string(base_port)}).exit_code, 0);
  const CommandResult result = run_executable("fieldlockd", {"--config", config_path});
  const pid_t pid = find_running_server(sandbox.get_server_directory(0)).value();
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_error, HasSubstr(fmt::format("already running with pid {}", pid)));
  EXPECT_EQ(read_file(sandbox.get_server_directory(0) / "pid"), fmt::format("{}\n", pid));
}

TEST_F(StartupTest, StartWritesNothingIfAPortIsInUse) {
  const Descriptor socket = occupy_port(4);
  const CommandResult result = run_start({"--servers", "3", "--base-port", std::to_string(base_port)});
  EXPECT_NE(result.exit_code, 0);
  EXPECT_THAT(result.standard_error, HasSubstr("Address already in use"));
  EXPECT_FALSE(is_present(directory));
}

TEST_F(StartupTest, StartReportsAServerThatExitsAndStopsTheOthers) {
  init_three_servers();
  const Descriptor socket = occupy_port(3);
  const CommandResult result = run_start({});
  EXPECT_NE(result.exit_code, 0);
  EXPECT_THAT(result.standard_error, ::testing::ContainsRegex("server 1 exited.*Address already in use"));
  EXPECT_EQ(stop_cluster(directory), 0U);
}

}  // namespace
}  // namespace fieldlock
