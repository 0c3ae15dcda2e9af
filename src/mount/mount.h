#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>

#include "common/net/or_error.h"
#include "fieldlock/client.h"
#include "mount/directory_path/data_directory.h"

namespace fieldlock::mount {

struct MountOptions {
  std::filesystem::path mount_point;
  /// Of every request. Without it, those on contents and locks wait out an outage, and others have 30 s.
  std::optional<std::chrono::milliseconds> timeout;
  /// Runs only for a cluster without a content store, which needs it.
  std::function<DataDirectory()> attach_data_directory;
};

[[nodiscard]] OrError<> check_mount_point(const std::filesystem::path& path);

/// Serves the mount until it is unmounted, or until SIGINT, SIGTERM or SIGHUP, which unmount it. Must run on
/// the main thread.
[[nodiscard]] OrError<> run_mount(const Cluster& cluster, const MountOptions& options);

}  // namespace fieldlock::mount
