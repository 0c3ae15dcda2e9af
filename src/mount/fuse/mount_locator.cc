#include "mount/fuse/mount_locator.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "common/base/stat_numbers.h"
#include "mount/caller/caller_state.h"
#include "mount/fuse/mount_root.h"
#include "mount/fuse/mount_table.h"

namespace fieldlock::mount {
namespace {

/// Returns the device of `path` if that is a root. It sends no request for `path` itself. Until its first
/// getattr, a root has the number of its node.
std::optional<dev_t> find_root_device(const char* path, int directory = AT_FDCWD) {
  struct statx status{};
  if (::statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
      (status.stx_ino != FUSE_ROOT_ID && to_inode_id(status.stx_ino) != get_mount_root()))
    return std::nullopt;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace

void MountLocator::record_device() { device_ = find_root_device(mount_point_.c_str()).value_or(0); }

bool MountLocator::isolate_thread(const Credentials& credentials) const {
  const auto enter_root = [&](const char* path) {
    return find_root_device(path) == device_ && ::chdir(path) == 0 && find_root_device("") == device_;
  };
  if (!isolate_descriptors() || ::unshare(CLONE_FS) != 0 || !try_root_paths(enter_root)) return false;
  if (::geteuid() != 0 || credentials.uid == 0) return true;
  ::setfsgid(credentials.gid);
  ::setfsuid(credentials.uid);
  // The C library's function would change all threads.
  return ::syscall(SYS_setgroups, credentials.supplementary_gids.size(),
                   credentials.supplementary_gids.data()) == 0;
}

Descriptor MountLocator::open_root() const {
  Descriptor root;
  const bool is_found = try_root_paths([&](const char* path) {
    root = Descriptor{::open(path, O_PATH | O_CLOEXEC)};
    return root.is_open() && find_root_device("", root.get()) == device_;
  });
  return is_found ? std::move(root) : Descriptor{};
}

bool MountLocator::try_root_paths(absl::FunctionRef<bool(const char*)> try_path) const {
  if (try_path(mount_point_.c_str())) return true;
  return std::ranges::any_of(read_mount_table(), [&](const MountEntry& entry) {
    return entry.is_fieldlock && try_path(entry.directory.c_str());
  });
}

}  // namespace fieldlock::mount
