#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cli/cluster/local_cluster.h"
#include "cluster/support/relay.h"
#include "common/base/clock.h"
#include "fieldlock/client.h"

namespace fieldlock {

/// Polls `condition`. Returns false if it is still false after `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s);

/// Real fieldlockd processes and the faults that can be injected into them. The cluster is ready when the
/// constructor returns, and its owner must stop it. Methods throw std::runtime_error on a failure.
class ControlledCluster {
 public:
  /// If `is_relayed`, the servers connect to each other through get_relay(), with their ids as host numbers.
  ControlledCluster(StartOptions options, bool is_relayed, std::optional<Duration> content_retention = {});

  /// Sends SIGKILL and waits for the exit.
  void kill_server(std::uint32_t server) const;
  /// Sends SIGKILL to all `servers` before it waits for any.
  void kill_servers(const std::vector<std::uint32_t>& servers) const;
  /// Sends SIGTERM and waits for the exit.
  void stop_server(std::uint32_t server) const;
  void pause_server(std::uint32_t server) const;
  void resume_server(std::uint32_t server) const;
  /// Starts a server that is not running. It does not wait until the server is up.
  void restart_server(std::uint32_t server) const;
  /// Starts a server that a membership change has added, with its peer connections through get_relay().
  void start_relayed_server(std::uint32_t server);
  /// Starts every server that is not running, and waits until all are up and every shard serves.
  void start_all_servers() const;

  // These three need a server that is not running.
  void wipe_server(std::uint32_t server) const;
  void save_data_copy(std::uint32_t server) const;
  void restore_data_copy(std::uint32_t server) const;

  [[nodiscard]] Relay& get_relay() { return relay_; }
  /// Writes a client.toml whose connections pass through get_relay() from `host`, and returns its path.
  /// `host` must not be a server id.
  [[nodiscard]] std::filesystem::path write_relayed_client_config(std::uint32_t host);

  [[nodiscard]] const StartOptions& get_start_options() const { return options_; }
  [[nodiscard]] std::uint32_t get_server_count() const { return *options_.server_count; }
  [[nodiscard]] bool is_running(std::uint32_t server) const;
  [[nodiscard]] ClusterStatus get_status() const;
  /// Returns whether every shard serves and every server is up, or else in its state in `expected_states`. A
  /// drained server must answer too.
  [[nodiscard]] bool is_healthy(const std::map<std::uint32_t, ServerState>& expected_states = {}) const;
  [[nodiscard]] pid_t get_server_pid(std::uint32_t server) const;
  [[nodiscard]] std::string read_server_log(std::uint32_t server) const;

  [[nodiscard]] Cluster open_cluster() const;
  [[nodiscard]] Client open_session(std::optional<std::uint32_t> session_server = std::nullopt) const;

 private:
  void write_configs(bool is_relayed, std::optional<Duration> content_retention);
  [[nodiscard]] std::filesystem::path get_directory(std::uint32_t server) const;
  [[nodiscard]] std::filesystem::path get_stopped_directory(std::uint32_t server) const;

  StartOptions options_;
  Relay relay_;
};

}  // namespace fieldlock
