#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "common/net/or_error.h"

namespace fieldlock::mount {

struct MountEntry {
  std::filesystem::path directory;
  bool is_fieldlock = false;
  // Of the process that has made a FUSE mount.
  uid_t owner_uid = 0;
  gid_t owner_gid = 0;
};

/// Returns the mounts of this process's namespace, in the order of their creation.
[[nodiscard]] std::vector<MountEntry> read_mount_table();
/// Returns the uppermost mount on `path`, if that is Fieldlock's. It sends no request for `path` itself.
[[nodiscard]] std::optional<MountEntry> find_fieldlock_mount(const std::filesystem::path& path);

/// Ends the connection of `device`, and lazily unmounts `mount_point` unless that connection had ended
/// already. libfuse does so only for a mount that it has made in this process.
void unmount_connection(int device, const std::filesystem::path& mount_point);

}  // namespace fieldlock::mount
