#pragma once

#include <sys/types.h>

#include <absl/functional/function_ref.h>
#include <filesystem>
#include <utility>

#include "common/net/descriptor.h"
#include "fieldlock/types.h"

namespace fieldlock::mount {

/// Finds the root of this process's own mount, also after the path of its mount point has changed. It holds
/// no descriptor, which would keep the mount busy.
class MountLocator {
 public:
  /// `mount_point` is canonical.
  explicit MountLocator(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {}

  /// Must follow the mounting, and precede any other call. It sends no request.
  void record_device();
  /// Replaces that call for a mount that another process has made.
  void set_device(dev_t device) { device_ = device; }
  [[nodiscard]] const std::filesystem::path& get_mount_point() const { return mount_point_; }
  [[nodiscard]] dev_t get_device() const { return device_; }
  /// Gives this thread its own descriptors, `credentials`, and the mount's root as its own working directory.
  [[nodiscard]] bool isolate_thread(const Credentials& credentials) const;
  /// Returns an O_PATH descriptor, which is closed if no path leads to the root.
  [[nodiscard]] Descriptor open_root() const;

 private:
  /// Calls `try_path` with each path that may lead to the root, until it returns true.
  [[nodiscard]] bool try_root_paths(absl::FunctionRef<bool(const char*)> try_path) const;

  std::filesystem::path mount_point_;
  dev_t device_ = 0;
};

}  // namespace fieldlock::mount
