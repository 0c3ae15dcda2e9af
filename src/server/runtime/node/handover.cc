#include "server/runtime/node/handover.h"

#include <algorithm>

#include "server/mesh/loop_calls.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 10ms;
/// A leader transfers nothing in the first second after its election, or after a failed transfer.
constexpr Duration transfer_timeout = 2500ms;
/// The sessions of a backup, and those of a paused client, do not move.
constexpr Duration redirect_timeout = 1s;
/// Meanwhile the last revokes end, and the successors get this server's votes and reassertions.
constexpr int release_round_count = 4;
constexpr Duration stop_record_timeout = 500ms;

}  // namespace

Task<std::string> hand_over_server(ServerContext context, Replicator& replicator,
                                   std::deque<ServerLoop>& loops) {
  const TimePoint start_time = context.scheduler.get_time();
  const auto has_passed = [&](Duration timeout) {
    return context.scheduler.get_time() >= start_time + timeout;
  };
  const auto redirect_sessions = [&loops](std::size_t index) {
    return loops[index].get_sessions().redirect_all_sessions();
  };
  const auto release_leases = [&loops](std::size_t index) {
    loops[index].get_sessions().release_leases();
    return std::monostate{};
  };
  replicator.begin_stop();
  for (bool has_work = true; has_work;) {
    co_await sleep_for(context.scheduler, poll_interval);
    const bool has_sessions =
        std::ranges::count(co_await call_on_all_loops(context, redirect_sessions), true) > 0;
    has_work = (has_sessions && !has_passed(redirect_timeout)) ||
               (replicator.has_transferable_group() && !has_passed(transfer_timeout));
  }
  for (int count = 0; count < release_round_count; ++count) {
    co_await call_on_all_loops(context, release_leases);
    co_await sleep_for(context.scheduler, poll_interval);
  }
  replicator.stop_groups();
  const TimePoint deadline = context.scheduler.get_time() + stop_record_timeout;
  while (!replicator.is_stop_record_complete() && context.scheduler.get_time() < deadline)
    co_await sleep_for(context.scheduler, poll_interval);
  co_return replicator.make_stop_record();
}

}  // namespace fieldlock
