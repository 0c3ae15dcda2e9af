#pragma once

#include "common/base/clock.h"

namespace fieldlock {

/// Keeps a real-time thread below the share of a core that the kernel allows, 95% by default, with many short
/// pauses. The kernel would enforce it with one pause of up to 50 ms in each second.
class RealtimeBudget {
 public:
  /// `max_share` is the kernel's limit; 1 means none.
  explicit RealtimeBudget(double max_share) : max_share_(max_share) {}

  /// Returns whether get_pause should be called at `time`.
  [[nodiscard]] bool is_check_due(TimePoint time) const;
  /// Returns how long to sleep now. `cpu_time` is the total that the thread has used.
  [[nodiscard]] Duration get_pause(TimePoint time, Duration cpu_time);

 private:
  double max_share_;
  TimePoint last_check_time_;
  Duration last_cpu_time_{};
  Duration excess_{};
};

/// Returns the kernel's limit for the real-time threads of one core, or its usual default if that is
/// unreadable.
[[nodiscard]] double read_max_realtime_share();

}  // namespace fieldlock
