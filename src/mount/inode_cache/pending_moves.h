#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>

#include "common/base/clock.h"
#include "fieldlock/types.h"

namespace fieldlock::mount {

/// To move a dentry, the kernel only tries the lock of the old parent and that of all renames between
/// directories. A stream of changes never frees them, so new system calls wait until the move has ended.
/// Thread-safe.
class PendingMoves {
 public:
  /// A move out of `old_parent` is pending during its lifetime.
  class Scope {
   public:
    Scope(PendingMoves& moves, InodeId old_parent);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    PendingMoves& moves_;
    std::uint64_t sequence_ = 0;
  };

  /// The kernel repeats a call only once, and that attempt may have to move further dentries. So renames also
  /// wait from this call until end_walk. It waits for each earlier rename that has no lock yet, or throws
  /// EAGAIN if the request must end.
  void start_last_walk(pid_t thread_id);
  /// Follows the move of the first dentry. The walk's end may send no request, so it expires after 500 ms.
  void resume_last_walk(pid_t thread_id);
  void end_walk(pid_t thread_id);
  /// Must precede each lookup and getattr. A rename then holds its locks, or has a further step to walk.
  void record_request(pid_t thread_id);

  /// Delays a path walk through `directory`, which holds no lock, for the conflicting moves that have
  /// started. Throws EAGAIN if the request must end first.
  void wait_for_moves(InodeId directory, bool is_rename, pid_t thread_id);

 private:
  struct Walk {
    std::uint64_t sequence = 0;
    TimePoint expiry_time;
  };

  void delay_renames(pid_t thread_id, Duration timeout);
  void add_rename_walk(pid_t thread_id, std::uint64_t sequence);

  std::atomic<bool> has_last_walks_ = false;
  std::atomic<bool> has_rename_walks_ = false;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::uint64_t latest_sequence_ = 0;
  std::map<std::uint64_t, InodeId> old_parents_;  ///< By sequence.
  std::map<pid_t, Walk> last_walks_;
  std::map<pid_t, Walk> rename_walks_;  ///< Their latest step may be the last before the locks.
};

}  // namespace fieldlock::mount
