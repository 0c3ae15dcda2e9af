#pragma once

#include <cstdint>
#include <mutex>
#include <set>

#include "common/base/clock.h"

namespace fieldlock {

/// Times the disk reads that requests wait for. It excludes their queues and their processor time, so that
/// a busy store does not look like a slow disk. All methods are thread-safe.
class ReadTimer {
 public:
  /// While it exists, `timer` measures the calling thread's TimedRead objects.
  class Scope {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    explicit Scope(ReadTimer& timer);
    ~Scope();
  };

  /// Exists during one read. It does nothing outside a Scope.
  class TimedRead {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    TimedRead();
    ~TimedRead();

   private:
    ReadTimer* timer_;
    std::multiset<TimePoint>::iterator start_time_;
  };

  /// See Store::take_read_latency. One thread at a time may call it.
  [[nodiscard]] Duration take_latency();

 private:
  std::mutex mutex_;
  std::multiset<TimePoint> start_times_;  ///< Of the reads in progress.
  Duration finished_duration_{};
  std::int64_t finished_count_ = 0;
  Duration latency_{};  ///< The previous result of take_latency.
};

}  // namespace fieldlock
