#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/clock.h"

namespace fieldlock {

/// Estimates the median latency of a commit while no event loop adds to it: the round trips and the sync.
class UnloadedLatency {
 public:
  /// `delay` is the longest that any server reports. The sample is ignored if that explains a part of it.
  void record(Duration latency, Duration delay) {
    if (delay * min_latency_per_delay > median_.value_or(latency)) return;
    // The step does not depend on the sample's size, so a long wait for a lease counts no more than others.
    step_divisor_ = std::min(step_divisor_ + 1, max_step_divisor);
    const Duration median = median_.value_or(latency);
    const Duration step = median / step_divisor_;
    median_ = std::max(std::clamp(latency, median - step, median + step), min_median);
  }

  /// Empty before the first sample.
  [[nodiscard]] std::optional<Duration> get_median() const { return median_; }

 private:
  static constexpr std::int64_t min_latency_per_delay = 8;
  static constexpr std::int64_t max_step_divisor = 64;
  static constexpr Duration min_median = 400us;

  std::optional<Duration> median_;
  std::int64_t step_divisor_ = 0;
};

}  // namespace fieldlock
