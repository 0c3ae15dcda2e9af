#pragma once

// The function behind `fieldlock cluster upgrade`. An error is a message for people.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "common/net/or_error.h"
#include "fieldlock/client.h"

namespace fieldlock {

struct UpgradeOptions {
  std::filesystem::path directory;
  std::vector<std::uint32_t> servers;  ///< Default: all that hold shards.
  /// For servers that run from `directory`. Default: fieldlockd beside the running executable.
  std::filesystem::path server_executable;
  /// If not empty, a shell command that restarts the server $FIELDLOCK_SERVER_ID on $FIELDLOCK_SERVER_HOST.
  std::string restart_command;
  /// Even then, a server is drained only if the others can keep the failure tolerance.
  bool should_drain = true;
  std::function<void(const std::string& line)> report_progress;
};

/// Returns why requests would fail or wait indefinitely while `server` is stopped, or an empty string.
[[nodiscard]] std::string find_stop_problem(std::uint32_t server, const ClusterStatus& status);

/// Restarts the servers one at a time, each only after find_stop_problem has found nothing for some seconds.
/// It stops at the first failure.
[[nodiscard]] OrError<> upgrade_cluster(const UpgradeOptions& options);

}  // namespace fieldlock
