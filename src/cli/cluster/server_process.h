#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/base/clock.h"
#include "common/net/descriptor.h"
#include "common/net/or_error.h"
#include "common/protocol/membership.h"

namespace fieldlock {

/// A fieldlockd process, held by a pidfd so that a signal can never reach a process that reused its pid.
/// Destruction leaves the process running.
class ServerProcess {
 public:
  /// Starts `executable` in its own session, appending its output to the server's log.
  [[nodiscard]] static OrError<ServerProcess> launch_server(const std::filesystem::path& executable,
                                                            const std::filesystem::path& server_directory);

  /// Returns the process that holds `server_directory`.
  [[nodiscard]] static std::optional<ServerProcess> find_server(
      const std::filesystem::path& server_directory);

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  /// Succeeds if the process has already exited.
  [[nodiscard]] OrError<> send_signal(int signal_number) const;
  /// Returns whether the process has exited. Reaps it if it is a child.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;
  /// Returns the last line that a launched process logged.
  [[nodiscard]] std::string read_last_log_line() const;

 private:
  ServerProcess(pid_t pid, std::filesystem::path server_directory);

  pid_t pid_;
  Descriptor handle_;
  std::filesystem::path server_directory_;
  off_t log_offset_ = 0;  ///< The size of the log at the launch.
};

/// Sends SIGTERM to all `processes`, then SIGKILL to those that do not exit in time, and waits.
[[nodiscard]] OrError<> stop_processes(const std::vector<ServerProcess>& processes);
/// Stops the servers that have left `membership` and run from `cluster_directory`.
[[nodiscard]] OrError<> stop_removed_servers(const std::filesystem::path& cluster_directory,
                                             const Membership& membership);

/// Returns `path`, or if that is empty fieldlockd beside the running executable. Fails unless it can be run.
[[nodiscard]] OrError<std::filesystem::path> find_server_executable(std::filesystem::path path);

}  // namespace fieldlock
