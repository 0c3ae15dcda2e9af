#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>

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

  /// Delays a path walk through `directory`, which holds no lock, for the conflicting moves that have
  /// started. Throws EAGAIN if the request must end first.
  void wait_for_moves(InodeId directory, bool is_rename, pid_t thread_id);

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::uint64_t latest_sequence_ = 0;
  std::map<std::uint64_t, InodeId> old_parents_;  ///< By sequence.
};

}  // namespace fieldlock::mount
