#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/clock.h"

namespace fieldlock {

/// Spaces work so that it does not exceed a rate.
class RateLimiter {
 public:
  /// `rate` is in units per second. 0 is no limit.
  explicit RateLimiter(std::uint64_t rate = 0) : rate_(rate) {}

  [[nodiscard]] std::uint64_t get_rate() const { return rate_; }

  /// Counts `unit_count` units of work, and returns how long its worker must pause.
  [[nodiscard]] Duration charge_units(TimePoint now, std::uint64_t unit_count) {
    if (rate_ == 0) return {};
    end_time_ = std::max(end_time_.value_or(now), now - max_credit) +
                Duration{unit_count * (1s / Duration{1}) / rate_};
    return std::max(*end_time_ - now, Duration{});
  }

 private:
  /// Later work makes up for a pause that takes too long, but not for a stall.
  static constexpr Duration max_credit = 50ms;

  std::uint64_t rate_;
  std::optional<TimePoint> end_time_;
};

}  // namespace fieldlock
