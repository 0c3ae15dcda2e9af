#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace fieldlock {

/// Detects a session whose application offers several times what it is served. The library paces such a
/// session, so its calls do not arrive, but each call that times out unsent leaves a gap in the call ids. A
/// backlog that drains leaves none.
class FloodDetector {
 public:
  static constexpr Duration period = 200ms;
  static constexpr std::uint64_t min_offered_per_received_call = 3;
  /// A flood stalls its own application at times, so it ends only after this long without gaps.
  static constexpr Duration recovery_duration = 1s;
  /// A flooding session is served less, which could keep it flooding. So it gets an ordinary period this
  /// often.
  static constexpr Duration max_flood_duration = 60s;

  /// `last_notice_time` is when the session last got an OverloadNotice.
  void record_call(std::uint64_t call_id, TimePoint now, TimePoint last_notice_time) {
    last_call_id_ = std::max(last_call_id_, call_id);
    ++received_count_;
    if (now >= period_end_) end_period(now, last_notice_time);
  }

  [[nodiscard]] bool is_flooding(TimePoint now) const { return now < flood_end_; }

 private:
  void end_period(TimePoint now, TimePoint last_notice_time) {
    // Calls that share a read leave gaps too, so gaps count only in a session that is paced.
    if (last_notice_time > now - recovery_duration && first_call_id_ != 0 &&
        last_call_id_ - first_call_id_ >= min_offered_per_received_call * received_count_) {
      if (flood_end_ <= now - period) flood_start_ = now;
      flood_end_ = std::min(now + recovery_duration, flood_start_ + max_flood_duration);
    }
    period_end_ = now + period;
    first_call_id_ = last_call_id_;
    received_count_ = 0;
  }

  TimePoint period_end_;
  TimePoint flood_start_;
  TimePoint flood_end_ = TimePoint::min();
  std::uint64_t first_call_id_ = 0;
  std::uint64_t last_call_id_ = 0;
  std::uint64_t received_count_ = 0;
};

}  // namespace fieldlock
