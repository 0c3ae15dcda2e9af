#pragma once

#include <algorithm>
#include <vector>

#include "history/call.h"

namespace fieldlock::history {

struct Range {
  std::int64_t low = 0;
  std::int64_t high = 0;

  bool operator==(const Range&) const = default;
  Range operator+(Range other) const { return {low + other.low, high + other.high}; }
  Range operator-() const { return {-high, -low}; }
  [[nodiscard]] Range unite(Range other) const {
    return {std::min(low, other.low), std::max(high, other.high)};
  }
  [[nodiscard]] bool contains(std::uint64_t value) const {
    return std::cmp_less_equal(low, value) && std::cmp_less_equal(value, high);
  }
};

/// Inverts `right + result`.
inline Range subtract_ends(Range left, Range right) { return {left.low - right.low, left.high - right.high}; }

/// Bounds of one directory statistic or link count. A read includes every change that ended before it
/// started, and any subset of the concurrent ones.
class CounterBounds {
 public:
  /// Widens the possible delta of an unfinished call from `old_delta` to `new_delta`. Both contain zero.
  void announce(Range old_delta, Range new_delta, Time now);
  /// Ends a call that announced `announced_delta` and whose delta is within `final_delta`.
  void settle(Range announced_delta, Range final_delta, Time now);
  /// Adopts `value`, which a read that started at `since` returned, if no change was concurrent with it.
  void narrow(std::uint64_t value, Time since, Time now);

  /// Returns the values that a read from `since` until now may return.
  [[nodiscard]] Range get_bounds(Time since) const;
  [[nodiscard]] bool is_quiet_since(Time since) const { return pending_count_ == 0 && change_time_ < since; }

 private:
  struct Snapshot {
    Time time = min_time;
    Range bounds;     ///< For an instantaneous read.
    Range announced;  ///< Sum of all announcements so far.
  };

  Snapshot& append_snapshot(Time now);

  std::vector<Snapshot> snapshots_{1};
  std::size_t pending_count_ = 0;
  Time change_time_ = min_time;
};

}  // namespace fieldlock::history
