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
#include <optional>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/types.h"
#include "mount/fuse/mount_locator.h"
#include "mount/inode_cache/cached_names.h"

namespace fieldlock::mount {

/// Corrects the attributes in the kernel's inodes, by system calls on this process's own mount. The kernel
/// discards a reply to a getattr or a lookup that overlaps a write, an invalidation or another reply, and no
/// notification sets a mode or lowers a size. Without CAP_DAC_READ_SEARCH, or after a lazy unmount, it finds
/// the inode among the descriptors of `caller_thread_id`, or else by its cached names. Thread-safe.
class InodeRefresher {
 public:
  /// A name that the kernel has not cached needs its directory's lock, which the waiting request may hold.
  static constexpr Duration default_walk_timeout = 5s;

  InodeRefresher(const MountLocator& locator, const CachedNames& names) : locator_(locator), names_(names) {}

  // These two block, and throw EAGAIN if the request must end first.
  /// Repeats a getattr until the kernel's mode, uid and gid equal those of a reply, and a file's link count
  /// is no lower. Returns false if it cannot. It takes no lock of `inode`.
  [[nodiscard]] bool refresh_ownership(InodeId inode, Duration walk_timeout = default_walk_timeout);
  /// Sends a setattr without fields, whose reply the kernel always applies. It takes the kernel's lock of
  /// `inode`. Returns the thread id in that request, or nothing if it cannot be sent.
  [[nodiscard]] std::optional<pid_t> send_empty_setattr(InodeId inode, pid_t caller_thread_id);
  /// The same without a wait.
  void start_empty_setattr(InodeId inode, pid_t caller_thread_id);

  /// Returns the kernel's size of `inode`, or nothing if it cannot be read. It waits for no lock and no page.
  [[nodiscard]] std::optional<std::uint64_t> read_size(InodeId inode, pid_t caller_thread_id);
  /// Sends a getattr, whose reply may lower the kernel's size. Its end waits for the pages that it removes.
  void send_getattr(InodeId inode, pid_t caller_thread_id, std::uint64_t max_reply_size, bool should_wait);

  /// Precedes the choice of the size in a reply to one of these threads. Returns the `max_reply_size` of a
  /// getattr.
  std::optional<std::uint64_t> start_reply(pid_t thread_id);
  /// Waits until the kernel has applied those replies. It lowers its size first, and zeroes or removes the
  /// pages beyond it later, whatever its size is by then.
  void wait_for_replies(InodeId inode);
  /// Notes that the reply to one of these threads lowers the kernel's size to `size`.
  void record_lower_size(pid_t thread_id, std::uint64_t size);
  /// Returns those sizes that the kernel may have yet to apply.
  [[nodiscard]] std::vector<std::uint64_t> list_lower_sizes(InodeId inode);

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
    pid_t caller_thread_id = 0;
    bool is_of_ownership = false;
    bool is_revalidation = false;
    std::optional<std::uint64_t> max_reply_size;
    std::optional<std::uint64_t> lower_size;
    bool has_reply = false;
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
  struct Outcome {
    pid_t thread_id = 0;
    int error_number = 0;
  };
  /// Takes an O_PATH descriptor, and returns 0 or an errno.
  using Action = std::function<int(int)>;

  [[nodiscard]] static int run_action(State& state, const MountLocator& locator, const Refresh& refresh,
                                      const Action& action);
  /// The working directory must be the mount's root. Returns -1 and sets errno after a failure.
  [[nodiscard]] static int open_inode(State& state, const Refresh& refresh, dev_t device);
  /// Waits for the selected refreshes of `inode` that have started.
  void wait_for_refreshes(InodeId inode, bool Refresh::* is_selected);
  std::future<Outcome> start_thread(Refresh refresh, Action action);
  /// Sets `refresh.paths`, and waits for the thread. Returns its id if `action` has succeeded.
  [[nodiscard]] std::optional<pid_t> run_thread(Refresh refresh, Action action, Duration walk_timeout);
  [[nodiscard]] static std::optional<pid_t> wait_for_thread(std::future<Outcome> outcome);

  const MountLocator& locator_;
  const CachedNames& names_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fieldlock::mount
