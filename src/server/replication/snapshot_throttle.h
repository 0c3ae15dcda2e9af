#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>

#include "common/base/clock.h"

namespace fieldlock {

/// Limits the snapshot bytes that a server sends, so that catching servers up takes only what the clients
/// leave. The budget grows while this server's commits stay as fast as before, and halves when they slow
/// down.
class SnapshotThrottle {
 public:
  /// Starts the next period. `commit_latency` is absent if nothing committed during the last one.
  void refill(std::optional<Duration> commit_latency, bool has_transfers) {
    const bool is_slow =
        has_transfers && commit_latency && *commit_latency > 2 * baseline_latency_ + latency_tolerance;
    if (!has_transfers) {
      if (commit_latency)
        baseline_latency_ += (*commit_latency - baseline_latency_) / baseline_smoothing_divisor;
      period_chunk_count_ = initial_chunk_count;
    } else if (is_slow) {
      record_slow_period(*commit_latency);
      period_chunk_count_ = std::max(period_chunk_count_ / 2, min_chunk_count);
    } else if (!has_budget()) {
      period_chunk_count_ *= commit_latency ? 1.125 : 2;
    }
    // An occasional fast period leaves the budget near its minimum, so it does not reset the count.
    if (!is_slow && period_chunk_count_ >= initial_chunk_count) slow_period_count_ = 0;
    available_chunk_count_ = std::min(available_chunk_count_, 0.0) + period_chunk_count_;
  }

  [[nodiscard]] bool has_budget() const { return available_chunk_count_ > 0; }
  /// Every chunk counts as a full one, because a transfer's last chunk causes several syncs.
  void charge_chunk() { available_chunk_count_ -= 1; }

 private:
  /// Latency that persists at the minimum budget has another cause than the transfers, so it becomes the
  /// baseline. Taking the median keeps a stall from disabling the throttle.
  void record_slow_period(Duration commit_latency) {
    slow_latencies_.at(slow_period_count_) = commit_latency;
    if (++slow_period_count_ < max_slow_period_count) return;
    std::ranges::sort(slow_latencies_);
    baseline_latency_ = slow_latencies_[max_slow_period_count / 2];
    slow_period_count_ = 0;
  }

  static constexpr double min_chunk_count = 0.5;
  static constexpr double initial_chunk_count = 2;
  static constexpr int baseline_smoothing_divisor = 32;
  static constexpr std::size_t max_slow_period_count = 50;
  static constexpr Duration latency_tolerance = 3ms;

  Duration baseline_latency_ = 2ms;
  std::size_t slow_period_count_ = 0;  ///< Periods with slow commits since the budget last recovered.
  std::array<Duration, max_slow_period_count> slow_latencies_{};  ///< Of those periods.
  double period_chunk_count_ = initial_chunk_count;
  double available_chunk_count_ = initial_chunk_count;
};

}  // namespace fieldlock
