#include "client/deadlock_search.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "client/lock_lease.h"

namespace fieldlock::client {
namespace {

/// Above the time for which a shard awaits a confirmation.
constexpr Duration query_timeout = 2s;
constexpr std::size_t max_visited_wait_count = 12;

/// Returns no waits if `wait` is not blocked, or if its shard does not answer.
Task<std::vector<FileLockWait>> query_blocking_waits(SessionContext& context, CallTable& calls,
                                                     FileLockWait wait, bool needs_confirmation) {
  const FileLockCall call{wait.shard, FileLockWaitQuery{wait.client, wait.wait_id, needs_confirmation}};
  co_return (co_await send_file_lock_call(calls, call, context.get_time() + query_timeout)).blocking_waits;
}

/// Returns a cycle that starts with `first`, or none. The owner of each wait blocks the previous wait.
Task<std::vector<FileLockWait>> find_cycle(SessionContext& context, CallTable& calls, FileLockWait first) {
  const auto get_order = [](const FileLockWait& wait) { return std::pair{wait.start_time_ns, wait.wait_id}; };
  std::map<FileLockWait, FileLockWait> predecessors;
  std::vector<FileLockWait> waits{first};
  for (std::size_t index = 0; index < std::min(waits.size(), max_visited_wait_count); ++index) {
    const FileLockWait wait = waits[index];
    const std::vector<FileLockWait> blocking_waits =
        co_await query_blocking_waits(context, calls, wait, /*needs_confirmation=*/false);
    for (const FileLockWait& next : blocking_waits) {
      if (next == first) {
        std::vector<FileLockWait> cycle{wait};
        while (cycle.back() != first) cycle.push_back(predecessors.at(cycle.back()));
        std::ranges::reverse(cycle);
        co_return cycle;
      }
      // A later wait finds the cycle itself, so that it has one victim.
      if (get_order(next) <= get_order(first) && predecessors.try_emplace(next, wait).second)
        waits.push_back(next);
    }
  }
  co_return std::vector<FileLockWait>{};
}

}  // namespace

// The first pass saw each wait at another time, and possibly after its call had returned. If all are
// confirmed afterwards, they were all in progress between the two passes.
Task<bool> detect_deadlock(SessionContext& context, CallTable& calls, FileLockWait wait) {
  const std::vector<FileLockWait> cycle = co_await find_cycle(context, calls, wait);
  for (std::size_t index = 0; index < cycle.size(); ++index) {
    const std::vector<FileLockWait> blocking_waits =
        co_await query_blocking_waits(context, calls, cycle[index], /*needs_confirmation=*/index != 0);
    if (std::ranges::count(blocking_waits, cycle[(index + 1) % cycle.size()]) == 0) co_return false;
  }
  co_return !cycle.empty();
}

}  // namespace fieldlock::client
