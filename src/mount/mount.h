#pragma once

#include <chrono>
#include <filesystem>

#include "common/net/or_error.h"
#include "fieldlock/client.h"
#include "mount/directory_path/data_directory.h"

namespace fieldlock::mount {

struct MountOptions {
  std::filesystem::path mount_point;
  std::chrono::milliseconds call_timeout{30'000};
};

[[nodiscard]] OrError<> check_mount_point(const std::filesystem::path& path);

/// Serves the mount until it is unmounted, or until SIGINT, SIGTERM or SIGHUP, which unmount it. Must run on
/// the main thread.
[[nodiscard]] OrError<> run_mount(const Cluster& cluster, DataDirectory data_directory,
                                  const MountOptions& options);

}  // namespace fieldlock::mount
