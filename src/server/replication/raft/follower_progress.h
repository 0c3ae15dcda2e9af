#pragma once

#include <cstdint>
#include <optional>

#include "server/replication/raft/raft_messages.h"

namespace fieldlock {

/// Bounds on the start of a process, on the leader's clock. They hold whatever the delays of the messages.
struct StartTimeBounds {
  TimePoint earliest = TimePoint::min();
  TimePoint latest = TimePoint::max();
};

/// The process of a follower that last responded as confirmed, with the newest stamp.
struct ConfirmedProcess {
  Incarnation incarnation{};
  ConfirmationStamp stamp;
  StartTimeBounds start_time;
  TimePoint alive_time = TimePoint::min();  ///< It was running at this time or later.
};

/// What a leader knows about one follower.
struct FollowerProgress {
  enum class Phase : std::uint8_t {
    streaming,  ///< Entries are sent without waiting for responses.
    probing,    ///< Heartbeats test whether the follower holds `sent_index`.
    snapshot,   ///< The follower needs entries that are no longer retained.
  };

  ServerId server{};
  Incarnation incarnation{};  ///< Zero until it is known.
  Phase phase = Phase::streaming;
  std::uint64_t generation = 0;
  LogIndex sent_index = 0;
  LogIndex match_index = 0;
  bool is_reading_retained_entries = false;
  /// Precedes the latest message with retained entries. The next one waits until the follower holds it.
  LogIndex retained_window_index = 0;
  bool is_eager = false;

  bool is_voter = false;
  bool is_outgoing_voter = false;
  std::uint64_t configuration_version = 0;

  bool is_confirmed = false;
  ConfirmationStamp stamp;                        ///< The one that the follower reports.
  std::uint64_t stamp_version = 0;                ///< Of the leader's stamps that the follower has.
  std::optional<ConfirmationStamp> issued_stamp;  ///< The one that this leader issued for this incarnation.
  /// The leader's last index and time when it first heard this incarnation, or issued its stamp.
  LogIndex confirmation_index = 0;
  TimePoint first_response_time;
  /// Whether holding `confirmation_index` confirms the follower.
  bool is_confirmable = false;

  TimePoint start_bound =
      TimePoint::min();  ///< The incarnation with `issued_stamp` started at this time or later.
  /// Some incarnation of the server that is confirmed, or was sent its confirmation, started at this time or
  /// later.
  TimePoint confirmed_start_bound = TimePoint::min();
  ConfirmedProcess confirmed_process;
  std::optional<Incarnation> superseded_incarnation;  ///< An unconfirmed one that must exit.

  TimePoint last_response_time;
  TimePoint caught_up_time = TimePoint::min();  ///< Of the latest response after which it was caught up.
  /// The send time of the latest request that the follower acknowledged while confirmed.
  TimePoint contact_time = TimePoint::min();

  void reposition(Phase new_phase, LogIndex index) {
    phase = new_phase;
    sent_index = index;
    retained_window_index = 0;
    ++generation;
  }
};

}  // namespace fieldlock
