#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cluster/local_cluster.h"
#include "cluster/support/child_process.h"
#include "fieldlock/client.h"
#include "net/descriptor.h"
#include "support/temporary_directory.h"

namespace fieldlock {

/// Polls `condition`. Returns false if it is still false after `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s);

/// A temporary directory and a port range that no concurrent test uses. The destructor stops any cluster in
/// get_cluster_directory(), fails the test if a server logged a sanitizer report or a broken invariant,
/// prints the logs of a failed test, and removes the files.
class ClusterSandbox {
 public:
  /// Enough for 16 servers.
  static constexpr std::uint32_t port_count = 32;

  ClusterSandbox();
  ClusterSandbox(const ClusterSandbox&) = delete;
  ClusterSandbox& operator=(const ClusterSandbox&) = delete;
  ~ClusterSandbox();

  /// Returns an existing directory for any files of the test.
  [[nodiscard]] const std::filesystem::path& get_temporary_directory() const {
    return temporary_directory_.get_path();
  }
  [[nodiscard]] std::filesystem::path get_cluster_directory() const {
    return get_temporary_directory() / "cluster";
  }
  [[nodiscard]] std::filesystem::path get_client_config_path() const;
  [[nodiscard]] std::filesystem::path get_server_directory(std::uint32_t server) const;
  [[nodiscard]] std::uint16_t get_base_port() const { return base_port_; }

 private:
  TemporaryDirectory temporary_directory_;
  std::uint16_t base_port_ = 0;
  Descriptor port_reservation_;
};

struct TestClusterOptions {
  std::uint32_t server_count = 3;
  std::optional<std::uint32_t> lease_ms;
  std::optional<std::uint32_t> failure_tolerance;
};

/// Real fieldlockd processes, ready when the constructor returns. Methods throw std::runtime_error on a
/// failure, which fails the test.
class TestCluster : public ClusterSandbox {
 public:
  explicit TestCluster(const TestClusterOptions& options = {});

  /// Sends SIGKILL and waits for the exit.
  void kill_server(std::uint32_t server) const;
  void pause_server(std::uint32_t server) const;
  void resume_server(std::uint32_t server) const;
  /// Starts a server that is not running. It does not wait until the server is up.
  void restart_server(std::uint32_t server) const;
  /// Removes the data directory of a server that is not running.
  void wipe_server(std::uint32_t server) const;
  /// Starts every server that is not running, and waits until all are up and every shard serves.
  void start_all_servers() const;

  [[nodiscard]] pid_t get_server_pid(std::uint32_t server) const;
  [[nodiscard]] std::string read_server_log(std::uint32_t server) const;

  /// Runs `fieldlock` with FIELDLOCK_CONFIG set to this cluster's client.toml.
  CommandResult run_cli(std::vector<std::string> arguments, std::string_view input = {}) const;
  [[nodiscard]] Cluster open_cluster() const;
  [[nodiscard]] Client open_session(std::optional<std::uint32_t> session_server = std::nullopt) const;

 private:
  StartOptions start_options_;
};

}  // namespace fieldlock
