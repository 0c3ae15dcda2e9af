#pragma once

#include <optional>

#include "common/base/clock.h"

namespace fieldlock {

/// Tells a leader that only this server cannot reach from one that has failed: the first ignores this
/// server's probes for longer than an election takes, while its followers still name it.
class LeaderReachability {
 public:
  static constexpr Duration unreachable_timeout = 1500ms;

  void record_probe(TimePoint now) {
    // After a pause in the probes, the silence since the last of them proves nothing.
    if (!silent_since_ || now - last_probe_time_ > unreachable_timeout / 2) silent_since_ = now;
    last_probe_time_ = now;
  }
  /// The leader has answered, or has been replaced.
  void record_contact() { silent_since_.reset(); }

  /// Returns whether the leader is unreachable, given that a follower names it at `now`.
  [[nodiscard]] bool is_unreachable(TimePoint now) const {
    return silent_since_ && now - *silent_since_ >= unreachable_timeout;
  }

 private:
  std::optional<TimePoint> silent_since_;
  TimePoint last_probe_time_;
};

}  // namespace fieldlock
