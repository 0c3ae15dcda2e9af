#pragma once

#include <algorithm>

#include "common/base/scheduler.h"

namespace fieldlock {

/// How the interval of rounds follows the round trip between servers. docs/design/batching.md describes the
/// policy.
struct RoundOptions {
  double round_trip_share = 2.0 / 3;
  Duration min_interval{};
  /// Bounds the added latency on a slow network. Frames at this interval cost little.
  Duration max_interval = 6ms;
  /// A relaying server has more links, and uses a whole round trip up to this limit.
  Duration max_relaying_interval = 20ms;

  [[nodiscard]] Duration get_interval(Duration round_trip, bool is_relaying) const {
    if (is_relaying) return std::clamp(round_trip, min_interval, max_relaying_interval);
    return std::clamp(std::chrono::duration_cast<Duration>(round_trip * round_trip_share), min_interval,
                      max_interval);
  }
};

/// Decides when a loop sends its output. It is a token bucket: a loop that was idle sends at once, and a
/// loaded one once per interval.
class RoundClock {
 public:
  /// Heartbeats and renewals take tokens too, and must not delay the messages of a single call.
  static constexpr int burst_round_count = 8;

  explicit RoundClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] bool is_round_due() const { return scheduler_.get_time() >= next_round_time_; }

  /// The round takes `share` of a token.
  void record_round(Duration interval, double share = 1) {
    const TimePoint earliest_time = scheduler_.get_time() - (burst_round_count - 1) * interval;
    next_round_time_ =
        std::max(next_round_time_, earliest_time) + std::chrono::duration_cast<Duration>(interval * share);
  }

  /// Wakes the loop at the first round from `time` on. The host flushes after every run of the scheduler.
  void request_round(TimePoint time = TimePoint::min()) {
    time = std::max(time, next_round_time_);
    if (wake_time_ > scheduler_.get_time() && wake_time_ <= time) return;
    wake_time_ = time;
    wake_timer_ = {scheduler_, time, [] {}};
  }

 private:
  Scheduler& scheduler_;
  TimePoint next_round_time_ = TimePoint::min();
  TimePoint wake_time_ = TimePoint::min();
  Timer wake_timer_;
};

}  // namespace fieldlock
