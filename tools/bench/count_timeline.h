#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>

#include "common/base/clock.h"

namespace fieldlock::bench {

/// The times by which a count that never decreases had reached its recent values. Thread-safe.
class CountTimeline {
 public:
  void record(std::uint64_t count, TimePoint time) {
    const std::lock_guard lock{mutex_};
    if (!samples_.empty() && count <= samples_.back().count) return;
    if (samples_.size() == max_sample_count) samples_.pop_front();
    samples_.push_back({count, time});
  }

  /// Returns a lower bound on how long before `time` the count exceeded `count`, or nothing without samples.
  [[nodiscard]] std::optional<Duration> get_lag(std::uint64_t count, TimePoint time) const {
    const std::lock_guard lock{mutex_};
    if (samples_.empty()) return std::nullopt;
    const auto sample = std::ranges::upper_bound(samples_, count, {}, &Sample::count);
    return sample == samples_.end() ? Duration::zero() : std::max(time - sample->time, Duration::zero());
  }

 private:
  struct Sample {
    std::uint64_t count;
    TimePoint time;
  };
  static constexpr std::size_t max_sample_count = 65'536;

  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
};

}  // namespace fieldlock::bench
