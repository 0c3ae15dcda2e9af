#pragma once

#include <chrono>
#include <filesystem>
#include <string>

#include "common/net/or_error.h"
#include "fieldlock/client.h"

namespace fieldlock::mount {

struct MountOptions {
  std::filesystem::path mount_point;
  std::filesystem::path data_directory;
  /// Distinguishes this cluster's data directory from that of any other.
  std::string cluster_identity;
  std::chrono::milliseconds call_timeout{30'000};
};

/// Serves the mount until it is unmounted, or until SIGINT, SIGTERM or SIGHUP, which unmount it. Must run on
/// the main thread.
[[nodiscard]] OrError<> run_mount(const Cluster& cluster, const MountOptions& options);

}  // namespace fieldlock::mount
