#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/types.h"
#include "mount/fuse/mount_locator.h"
#include "mount/inode_cache/cached_names.h"

namespace fieldlock::mount {

/// Corrects the mode, the owner and the link count in the kernel's inodes, by system calls on this process's
/// own mount. The kernel discards a reply to a getattr or a lookup that overlaps a write, an invalidation or
/// another reply, and no notification sets them. Without CAP_DAC_READ_SEARCH, it finds the inode by its
/// cached names. Thread-safe.
class InodeRefresher {
 public:
  /// A name that the kernel has not cached needs its directory's lock, which the waiting request may hold.
  static constexpr Duration default_walk_timeout = 5s;

  InodeRefresher(const MountLocator& locator, const CachedNames& names) : locator_(locator), names_(names) {}

  /// Repeats a getattr until the kernel's mode, uid and gid equal those of a reply, and a file's link count
  /// is no lower. Returns false if it cannot. It takes no lock of `inode`, and throws EAGAIN if the request
  /// must end first.
  [[nodiscard]] bool refresh_ownership(InodeId inode, Duration walk_timeout = default_walk_timeout);

  /// Looks up the cached names of `removed_files`, so that the kernel drops those dentries and no others. It
  /// returns at once, and has no effect while an earlier call runs.
  void start_revalidation(const std::vector<InodeId>& removed_files);

  /// Returns whether a request of `thread_id` comes from one of those methods.
  [[nodiscard]] bool is_refresh_thread(pid_t thread_id);
  /// Waits for the calls of refresh_ownership that have opened `inode`, which a stream of writes would
  /// otherwise starve.
  void wait_for_ownership(InodeId inode);

 private:
  struct Refresh {
    InodeId inode{};
    bool is_revalidation = false;
    bool is_reading_ownership = false;  ///< It has opened `inode`, and so waits for no lock.
    std::uint64_t sequence = 0;
    std::vector<CachedPath> paths;  ///< Of `inode`, for a process without CAP_DAC_READ_SEARCH.
  };
  /// The threads are detached, and may outlive the mount.
  struct State {
    std::mutex mutex;
    std::condition_variable condition;
    absl::flat_hash_map<pid_t, Refresh> refreshes;  ///< By thread id.
    std::uint64_t next_sequence = 0;
    std::atomic<bool> has_refreshes = false;
    std::atomic<bool> lacks_capability = false;
    std::atomic<bool> has_reported_failure = false;
    std::atomic<bool> is_revalidating = false;
  };
  /// Takes an O_PATH descriptor, and returns 0 or an errno.
  using Action = std::function<int(int)>;

  [[nodiscard]] static int run_action(State& state, const MountLocator& locator, const Refresh& refresh,
                                      const Action& action);
  /// The working directory must be the mount's root. Returns -1 and sets errno after a failure.
  [[nodiscard]] static int open_inode(State& state, const Refresh& refresh, dev_t device);
  /// The result is 0 or an errno.
  std::future<int> start_thread(Refresh refresh, Action action);

  const MountLocator& locator_;
  const CachedNames& names_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fieldlock::mount
