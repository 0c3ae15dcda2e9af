#include "mount/inode_cache/kernel_walk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <future>
#include <thread>

#include "common/base/stat_numbers.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

/// The caller that waits for the walk may itself hold a lock that the walk needs.
constexpr Duration walk_timeout = 2s;
constexpr Duration retry_interval = 1ms;

/// Returns 0 or an errno. It takes one name at a time, because the path may exceed PATH_MAX.
int walk_names(const std::vector<std::string>& names, InodeId directory, TimePoint deadline) {
  for (const std::string& name : names) {
    struct statx status{};
    // ESTALE: a rename holds a lock that the move of a dentry needs. EINTR: another walk is moving one away.
    while (::statx(AT_FDCWD, name.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, STATX_INO, &status) !=
           0) {
      if (errno != ESTALE && errno != EINTR) return errno;
      if (BootClock::now() >= deadline) return ESTALE;
      std::this_thread::sleep_for(retry_interval);
    }
    if (&name == &names.back()) {
      const bool is_covered = (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
      return is_covered || to_inode_id(status.stx_ino) == directory ? 0 : ENOENT;
    }
    if (!S_ISDIR(status.stx_mode)) return ENOTDIR;
    if (::chdir(name.c_str()) != 0) return errno;
  }
  return 0;
}

}  // namespace

WalkResult walk_in_kernel(const MountLocator& locator, std::vector<std::string> names, InodeId directory,
                          const Credentials& credentials) {
  const TimePoint deadline = BootClock::now() + walk_timeout;
  std::packaged_task<WalkResult()> walk{[=, names = std::move(names)] {
    if (!locator.isolate_thread(credentials)) return WalkResult::blocked;
    const int error_number = walk_names(names, directory, deadline);
    if (::chdir("/") != 0 || error_number == ESTALE || error_number == ELOOP) return WalkResult::blocked;
    // ENOMEM: the mount has kept the dentry of a name that a directory has lost.
    return error_number == ENOENT || error_number == ENOTDIR || error_number == ENOMEM ? WalkResult::missed
                                                                                       : WalkResult::reached;
  }};
  std::future<WalkResult> result = walk.get_future();
  std::thread{std::move(walk)}.detach();
  const auto is_ready = [&](Duration timeout) {
    return result.wait_for(timeout) == std::future_status::ready;
  };
  const RequestLoop::NestedWait wait;
  const bool has_result = poll_until_deadline([&](Duration timeout) {
                            return is_ready(timeout) || BootClock::now() >= deadline;
                          }) &&
                          is_ready(0s);
  return has_result ? result.get() : WalkResult::blocked;
}

}  // namespace fieldlock::mount
