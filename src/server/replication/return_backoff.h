#pragma once

#include <algorithm>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

/// Delays the return of one shard to a preferred leader that keeps losing it. A process that crashes
/// remembers nothing, so the successor keeps the count.
class ReturnBackoff {
 public:
  /// This server leads the shard in `term`.
  void record_leadership(Term term, TimePoint now) {
    if (term == term_) return;
    term_ = term;
    delay_ =
        now < return_time_ + min_stable_duration ? std::clamp(2 * delay_, min_delay, max_delay) : Duration{};
    delay_end_ = now + delay_;
  }
  /// This server starts a transfer to the preferred leader.
  void record_return(TimePoint now) { return_time_ = now; }
  [[nodiscard]] bool allows_return(TimePoint now) const { return now >= delay_end_; }

 private:
  /// A preferred leader that keeps the shard for this long is not flapping.
  static constexpr Duration min_stable_duration = 30s;
  static constexpr Duration min_delay = 1s;
  static constexpr Duration max_delay = 256s;

  Term term_{};
  Duration delay_{};
  TimePoint delay_end_ = TimePoint::min();
  TimePoint return_time_ = TimePoint::min();
};

}  // namespace fieldlock
