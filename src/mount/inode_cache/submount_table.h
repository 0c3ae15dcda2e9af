#pragma once

#include <sys/types.h>

#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "common/net/descriptor.h"
#include "mount/inode_cache/directory_table.h"

namespace fieldlock::mount {

/// `mount_info` is the text of /proc/PID/mountinfo. Returns the components of each path within the file
/// system `device` on which something is mounted.
[[nodiscard]] std::vector<std::vector<std::string>> parse_submount_paths(std::string_view mount_info,
                                                                         dev_t device);

/// Returns whether the last component of a mount point in the namespace of `thread_id` is `name`, or that
/// namespace cannot be read.
[[nodiscard]] bool may_be_mount_point(pid_t thread_id, std::string_view name);

/// Keeps the mount points of a DirectoryTable current. Thread-safe.
class SubmountTable {
 public:
  explicit SubmountTable(DirectoryTable& directories);

  /// For this process's mount namespace. It costs one poll if no mount has changed.
  void update_mount_points(dev_t device);
  /// For the namespaces of all other processes. Their changes cannot be polled, because an open mountinfo
  /// keeps its namespace's mounts. It scans /proc.
  void update_foreign_mount_points(dev_t device);

 private:
  DirectoryTable& directories_;
  std::mutex mutex_;
  std::mutex foreign_mutex_;
  Descriptor mount_info_;
};

}  // namespace fieldlock::mount
