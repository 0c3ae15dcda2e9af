#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "common/base/clock.h"

namespace fieldlock {

/// An election that excludes lost voters skips this many terms. If one returns, its entries cannot be
/// mistaken for newer ones, and it can tell that the leader's log replaces its own.
inline constexpr std::uint64_t lost_voter_term_gap = std::uint64_t{1} << 16U;

/// The timeouts of a group. Safety requires that all voters use the same ones.
struct RaftTiming {
  Duration heartbeat_interval{};
  /// After a message from its leader, a voter grants no vote for this long. Read leases rely on that.
  Duration promise_duration{};
  /// A candidate counts no vote later than this after the request that the vote answers.
  Duration ballot_duration{};

  /// Returns the timeouts that suit replica leases of `lease_duration`.
  static constexpr RaftTiming from_lease(Duration lease_duration) {
    const Duration promise = std::clamp<Duration>(lease_duration * 4 / 15, 400ms, 1500ms);
    return {std::min<Duration>(100ms, lease_duration / 15), promise, std::max<Duration>(1s, promise)};
  }

  /// Returns how long a starting voter is silent, so that its earlier votes and promises expire.
  [[nodiscard]] constexpr Duration get_start_wait() const {
    return add_drift(std::max(ballot_duration, promise_duration)) + 1ms;
  }

  /// Returns how long a leader waits for a response before it regards a follower as unreachable.
  [[nodiscard]] constexpr Duration get_silence_timeout() const { return promise_duration * 3 / 2; }
};

/// How a leader pipelines entries.
struct PipelineOptions {
  /// With this many uncommitted entries, further changes accumulate into the next one.
  std::size_t max_in_flight_entry_count = 16;
  /// Followers that get entries at once although a quorum does not need them. They hide a slow sync.
  std::size_t spare_eager_follower_count = 1;
  /// A commit then waits for the fastest majority. It costs more syncs, so it suits servers with their own
  /// disks.
  bool are_all_followers_eager = false;
  std::size_t max_message_bytes = std::size_t{512} << 10U;
  /// Of one follower in one group.
  std::size_t max_unacknowledged_bytes = std::size_t{2} << 20U;
};

}  // namespace fieldlock
