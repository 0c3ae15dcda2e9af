#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <optional>

#include "common/base/clock.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

/// After an OverloadNotice, holds a flow's calls back until earlier ones are answered. The excess thus waits
/// in the library, where it costs the server nothing, however much the application offers.
class SendPacer {
 public:
  [[nodiscard]] bool is_pacing() const { return !flows_.empty(); }

  void record_overload(CallFlow flow, TimePoint now);
  void record_answer(CallFlow flow, TimePoint now);

  /// Returns true if the call may be sent now. Otherwise it waits for take_next. After `stale_time`, newer
  /// calls precede it.
  [[nodiscard]] bool request(CallFlow flow, std::uint64_t call_id, TimePoint stale_time);
  void cancel(CallFlow flow, std::uint64_t call_id);
  /// Returns the id of a waiting call that may be sent now.
  [[nodiscard]] std::optional<std::uint64_t> take_next(TimePoint now);
  /// Returns whether so many calls of `flow` wait that a further one would not be sent soon.
  [[nodiscard]] bool has_backlog(CallFlow flow) const;
  [[nodiscard]] bool has_any_backlog() const;
  /// Returns when take_next must be called even if no call is answered.
  [[nodiscard]] TimePoint get_wake_time() const;
  /// Forgets the waiting calls. Flows stay paced, since their backlog could stall the next server.
  void reset();

 private:
  struct FlowState {
    double credit = 0;  ///< Calls that may be sent.
    TimePoint last_notice_time;
    TimePoint next_credit_time;
    absl::btree_map<std::uint64_t, TimePoint> stale_times;  ///< Of the waiting calls, by id.
  };

  std::map<CallFlow, FlowState> flows_;
};

}  // namespace fieldlock::client
