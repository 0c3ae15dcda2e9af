#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <mutex>

#include "common/base/clock.h"
#include "fieldlock/types.h"

namespace fieldlock::mount {

/// After the reply to an unlink or a replacing rename, the kernel decrements its link count of the inode,
/// even if another reply has already given it the new count. At 0 it refuses to link the inode. This class
/// has the inodes with further links for which that decrement may be outstanding. Thread-safe.
class PendingUnlinks {
 public:
  /// `reply_time` is the latest time of the reply to `thread_id`. A further call replaces it.
  void record_unlink(InodeId inode, pid_t thread_id, TimePoint reply_time) {
    const std::scoped_lock lock{mutex_};
    unlinks_.insert_or_assign(inode, Unlink{thread_id, reply_time + max_decrement_delay});
    is_empty_ = false;
  }

  /// `thread_id` has sent a request for `inode`, so its own unlink has ended.
  [[nodiscard]] bool check_pending(InodeId inode, pid_t thread_id) {
    if (is_empty_) return false;
    const std::scoped_lock lock{mutex_};
    std::erase_if(unlinks_, [&, now = BootClock::now()](const auto& item) {
      return item.second.expiry_time < now || (thread_id != 0 && item.second.thread_id == thread_id);
    });
    is_empty_ = unlinks_.empty();
    return unlinks_.contains(inode);
  }

  /// Calls `visit(inode, thread_id)` for each unlink that may be pending.
  void visit_unlinks(auto visit) {
    const std::scoped_lock lock{mutex_};
    for (const auto& [inode, unlink] : unlinks_) {
      if (BootClock::now() <= unlink.expiry_time) visit(inode, unlink.thread_id);
    }
  }

 private:
  /// It allows for a thread that is preempted.
  static constexpr Duration max_decrement_delay = 1s;

  struct Unlink {
    pid_t thread_id = 0;
    TimePoint expiry_time;
  };

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::map<InodeId, Unlink> unlinks_;
};

}  // namespace fieldlock::mount
