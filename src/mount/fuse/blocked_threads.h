#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <string>
#include <unordered_map>

#include "common/base/clock.h"

namespace fieldlock::mount {

/// A thread that waits in the kernel for an inode's lock has sent no request yet. If each got a whole timeout
/// in turn, the timeouts would add up. So a request that times out records the threads in an uninterruptible
/// wait, and their timeouts run from then. Thread-safe.
class BlockedThreads {
 public:
  /// Scans /proc. It must precede the reply, which releases the lock.
  void record_threads();
  /// Returns the time from which the thread is known to have waited, which is normally the current time.
  [[nodiscard]] TimePoint take_start_time(pid_t thread_id);

 private:
  struct Wait {
    TimePoint start_time;
    std::string switch_count;  ///< Of voluntary context switches. It identifies the wait.
  };

  std::mutex scan_mutex_;
  std::atomic<TimePoint> scan_time_{};
  std::mutex mutex_;
  std::unordered_map<pid_t, Wait> waits_;
};

}  // namespace fieldlock::mount
