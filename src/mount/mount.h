#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "common/net/address.h"
#include "common/net/or_error.h"
#include "fieldlock/client.h"

namespace fieldlock::mount {

struct MountOptions {
  std::filesystem::path mount_point;
  /// Of every request. Without it, those on contents and locks wait out an outage, and others have 30 s.
  std::optional<std::chrono::milliseconds> timeout;
  std::optional<Address> metrics_address;
  /// Takes over the running mount. That keeps the next four options.
  bool should_replace = false;
  std::optional<std::string> subdirectory;  ///< An absolute path in the cluster.
  bool is_read_only = false;
  bool is_noexec = false;
  std::string source = "fieldlock";           ///< The first field of /proc/mounts.
  std::chrono::milliseconds max_pause{2000};  ///< Of the callers, during a replacement.
  std::function<void()> on_serving;           ///< Optional.
};

/// Precedes the opening of the cluster, and any thread. If root replaces another user's mount, this process
/// becomes that user, because the kernel lets no other use the mount.
[[nodiscard]] OrError<> prepare_mount(const MountOptions& options);

/// Serves the mount until it is unmounted, or until SIGINT, SIGTERM or SIGHUP, which unmount it. If another
/// process takes it over, this one exits. Must run on the main thread.
[[nodiscard]] OrError<> run_mount(const Cluster& cluster, const MountOptions& options);

}  // namespace fieldlock::mount
