#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "common/net/or_error.h"
#include "fieldlock/client.h"

namespace fieldlock::mount {

struct MountOptions {
  std::filesystem::path mount_point;
  /// Of every request. Without it, those on contents and locks wait out an outage, and others have 30 s.
  std::optional<std::chrono::milliseconds> timeout;
};

[[nodiscard]] OrError<> check_mount_point(const std::filesystem::path& path);

/// Serves the mount until it is unmounted, or until SIGINT, SIGTERM or SIGHUP, which unmount it. Must run on
/// the main thread.
[[nodiscard]] OrError<> run_mount(const Cluster& cluster, const MountOptions& options);

}  // namespace fieldlock::mount
