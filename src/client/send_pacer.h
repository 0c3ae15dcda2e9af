#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <optional>

#include "common/base/clock.h"

namespace fieldlock::client {

/// After an OverloadNotice, holds a user's calls back until earlier ones are answered. An overloaded server
/// thus receives little more than it can serve, however much the application offers.
class SendPacer {
 public:
  [[nodiscard]] bool is_pacing() const { return !users_.empty(); }

  /// Returns whether `uid` offers so much that its backlog would not drain at any rate the cluster can reach.
  [[nodiscard]] bool is_flooding(std::uint32_t uid) const;

  void record_overload(std::uint32_t uid, TimePoint now);
  /// Must be called once for each call, however often it is sent.
  void record_call(std::uint32_t uid);
  void record_answer(std::uint32_t uid);

  /// Returns true if the call may be sent now. Otherwise it waits for take_next. After `stale_time`, newer
  /// calls precede it.
  [[nodiscard]] bool request(std::uint32_t uid, std::uint64_t call_id, TimePoint stale_time);
  void cancel(std::uint32_t uid, std::uint64_t call_id);
  /// Returns the id of a waiting call that may be sent now.
  [[nodiscard]] std::optional<std::uint64_t> take_next(TimePoint now);
  /// Returns when take_next must be called even if no call is answered.
  [[nodiscard]] TimePoint get_wake_time() const;
  /// Forgets the waiting calls. Only floods stay paced, since their backlog would stall the next server.
  void reset();

 private:
  struct User {
    double credit = 0;  ///< Calls that may be sent.
    TimePoint interval_end;
    std::size_t call_count = 0;  ///< In the current interval, like answer_count.
    std::size_t answer_count = 0;
    std::size_t excess_interval_count =
        0;  ///< The latest intervals in a row with far more calls than answers.
    TimePoint last_notice_time;
    TimePoint next_credit_time;
    absl::btree_map<std::uint64_t, TimePoint> stale_times;  ///< Of the waiting calls, by id.

    void end_interval(TimePoint now);
  };

  std::map<std::uint32_t, User> users_;
};

}  // namespace fieldlock::client
