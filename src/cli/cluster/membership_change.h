#pragma once

// The functions behind the commands that change the membership. An error is a message for people.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/net/or_error.h"
#include "common/protocol/membership.h"

namespace fieldlock {

struct ChangeOptions {
  std::filesystem::path directory;
  /// One new server for each. They are not started, and the change is not awaited.
  std::vector<std::string> hosts;
  /// Without `hosts`, this many servers are added on 127.0.0.1 and started.
  std::uint32_t local_server_count = 0;
  std::vector<std::string>
      racks;  ///< One for each new server, or none: a replacement then inherits its rack.
  std::vector<std::uint32_t> resumed_servers;
  std::vector<std::uint32_t> drained_servers;
  std::vector<std::uint32_t> removed_servers;
  std::filesystem::path server_executable;  ///< Default: fieldlockd beside the running executable.
  std::chrono::seconds timeout{3600};       ///< For the completion. The change continues afterwards.
};

struct ChangeReport {
  std::vector<std::uint32_t> added_servers;
  Membership membership;
};

/// Commits the change, and updates the files of options.directory. Unless there are options.hosts, it then
/// continues as wait_for_change.
[[nodiscard]] OrError<ChangeReport> change_membership(const ChangeOptions& options);

/// Writes any missing file of the current membership, waits until it is stable, and stops the removed servers
/// that run from options.directory.
[[nodiscard]] OrError<ChangeReport> wait_for_change(const ChangeOptions& options);

}  // namespace fieldlock
