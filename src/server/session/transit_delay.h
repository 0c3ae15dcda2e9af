#pragma once

#include <algorithm>

#include "common/base/clock.h"

namespace fieldlock {

/// Finds how long the messages of one connection were queued on their way, as in the socket buffer of a
/// paused server. It compares each with the fastest earlier one, so it needs only the bound on clock rates.
class TransitDelay {
 public:
  /// Returns a lower bound of the delay of a message that arrives `now`. `sent_time` is on the sender's
  /// clock.
  Duration record_message(TimePoint sent_time, TimePoint now) {
    // The sender may pass any time, so the range check precedes the arithmetic.
    if (last_sent_time_ < TimePoint{} || sent_time < last_sent_time_ ||
        sent_time - last_sent_time_ > max_message_interval) {
      delay_ = {};
    } else {
      const Duration increase = now - last_arrival_time_ - add_drift(sent_time - last_sent_time_);
      if (increase > delay_) reset_time_ = now + max_backlog_duration;
      delay_ = now < reset_time_ ? std::max(delay_ + increase, Duration{}) : Duration{};
    }
    last_sent_time_ = sent_time;
    last_arrival_time_ = now;
    return delay_;
  }

 private:
  static constexpr Duration max_message_interval = 24h;
  /// A delay that has not doubled for this long is forgotten. The sender's clock may have stood still, as in
  /// a frozen virtual machine, which must not make all its later calls late.
  static constexpr Duration max_backlog_duration = 2s;

  TimePoint last_sent_time_ = TimePoint::min();
  TimePoint last_arrival_time_;
  TimePoint reset_time_;
  Duration delay_{};
};

}  // namespace fieldlock
