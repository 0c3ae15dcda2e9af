#pragma once

#include <algorithm>
#include <utility>

#include "common/base/clock.h"

namespace fieldlock {

/// Estimates how long a call waits for an event loop: the length of an iteration, averaged over time, plus
/// the least wait in the work queue during a period. A queue that drains within a period thus does not count.
class LoadMeter {
 public:
  static constexpr Duration period = 10ms;

  /// `iteration_duration` excludes the time for which the loop slept.
  void record_iteration(TimePoint now, Duration iteration_duration, Duration queue_delay = {}) {
    min_queue_delay_ = std::min(min_queue_delay_, queue_delay);
    weighted_sum_ += iteration_duration * (std::chrono::duration<double>{iteration_duration} / period);
    if (now < period_start_ + period) return;
    const double period_count =
        std::chrono::duration<double>{now - std::exchange(period_start_, now)} / period;
    const auto mean = std::chrono::duration_cast<Duration>(std::exchange(weighted_sum_, {}) / period_count);
    // One long iteration is a preemption or a page fault, not a queue.
    delay_ = std::min(mean, std::exchange(previous_mean_, mean)) +
             std::exchange(min_queue_delay_, Duration::max());
  }

  [[nodiscard]] Duration get_delay() const { return delay_; }

 private:
  TimePoint period_start_;
  std::chrono::duration<double> weighted_sum_{};
  Duration previous_mean_{};
  Duration min_queue_delay_ = Duration::max();
  Duration delay_{};
};

}  // namespace fieldlock
