#pragma once

#include <algorithm>
#include <optional>

#include "server/replication/raft/raft_log.h"

namespace fieldlock {

/// Slows a leader's proposals while a change of membership waits for lagging servers, so that they catch up
/// even if the writers are faster. Each two bytes that they acknowledge allow one.
class CatchUpThrottle {
 public:
  /// `match_index` is that of those servers, if there are any. A lag of `min_lag_bytes` is never
  /// throttled.
  void update(const RaftLog& log, std::optional<LogIndex> match_index, std::size_t min_lag_bytes,
              TimePoint time) {
    if (!match_index || *match_index < log.get_base().index) {
      match_index_.reset();
      is_active_ = false;
      return;
    }
    const std::size_t lag_bytes = log.get_byte_count(*match_index, log.get_last_index());
    if (match_index != match_index_) {
      const bool is_continued = match_index_ && time < progress_time_ + max_stall_duration;
      allowed_lag_bytes_ =
          is_continued ? allowed_lag_bytes_ -
                             std::min(allowed_lag_bytes_, log.get_byte_count(*match_index_, *match_index) / 2)
                       : lag_bytes;
      match_index_ = match_index;
      progress_time_ = time;
    }
    is_active_ =
        lag_bytes > std::max(allowed_lag_bytes_, min_lag_bytes) && time < progress_time_ + max_stall_duration;
  }

  void record_proposal(TimePoint time) { proposal_time_ = time; }

  /// Returns the highest index that may be proposed, or nothing while the throttle is inactive.
  [[nodiscard]] std::optional<LogIndex> find_proposal_limit(const RaftLog& log, TimePoint time) const {
    if (!is_active_) return std::nullopt;
    return time < proposal_time_ + max_proposal_interval ? 0 : log.get_last_index() + 1;
  }

 private:
  /// Bounds the delay of a write.
  static constexpr Duration max_proposal_interval = 500ms;
  /// A server that makes no progress for this long would not catch up anyway.
  static constexpr Duration max_stall_duration = 20s;

  std::optional<LogIndex> match_index_;
  std::size_t allowed_lag_bytes_ = 0;
  TimePoint progress_time_;
  TimePoint proposal_time_;
  bool is_active_ = false;
};

}  // namespace fieldlock
