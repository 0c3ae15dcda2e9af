#pragma once

// The monitoring calls of a client. Each goes to a chosen server and needs no quorum.

#include <algorithm>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"
#include "fieldlock/monitoring.h"
#include "fieldlock/status.h"

namespace fieldlock {

inline constexpr std::size_t max_inspected_path_count = 512;
inline constexpr Duration max_activity_interval = 60s;
inline constexpr Duration max_eviction_duration = 24h * 30;

struct SessionPage {
  std::vector<SessionReport> sessions;
  std::optional<ConnectionId> next;  ///< Absent on the last page.
};
struct ListSessionsQuery {
  using Result = SessionPage;
  ConnectionId first{};
};

/// Closes the sessions of `client`, and rejects it for `duration`. The result has those sessions.
struct EvictQuery {
  using Result = SessionPage;
  ClientId client{};
  Duration duration{};
  std::string host;  ///< If `client` is 0, it selects every client whose process names this host.
};

struct ServerActivity {
  Activity activity;                          ///< Without directories.
  std::vector<ActivityRow<InodeId>> targets;  ///< The directory of a name, or the addressed inode.
};
/// Answered after `interval`.
struct ActivityQuery {
  using Result = ServerActivity;
  Duration interval{};
};

/// Yields the path of each inode that is a directory, and of the parent of any other.
struct DirectoryPathsQuery {
  using Result = std::vector<std::string>;
  std::vector<InodeId> inodes;
};

struct LocksQuery {
  using Result = ClusterReport<std::vector<LockReport>>;
  LockSelection selection;
};

struct SlowOperationsQuery {
  using Result = std::vector<SlowOperation>;
};

struct InspectCall {
  std::variant<ListSessionsQuery, EvictQuery, ActivityQuery, DirectoryPathsQuery, LocksQuery,
               SlowOperationsQuery>
      query;
};

struct InspectResult {
  std::variant<SessionPage, ServerActivity, DirectoryPathsQuery::Result, LocksQuery::Result,
               SlowOperationsQuery::Result>
      value;
  Status status = Status::ok;
};

inline void add_totals(CallTotals& sum, const CallTotals& totals) {
  sum.call_count += totals.call_count;
  sum.error_count += totals.error_count;
  sum.total_latency_us += totals.total_latency_us;
  sum.max_latency_us = std::max(sum.max_latency_us, totals.max_latency_us);
}

/// Rounds up, so that only a duration that has ended is 0.
inline std::uint64_t convert_to_ms(Duration duration) {
  return static_cast<std::uint64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(std::max(duration, 0ns)).count());
}

}  // namespace fieldlock
