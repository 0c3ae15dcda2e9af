#include "server/shard/unanswered_requests.h"

#include <vector>

#include "server/mesh/routing/request_table.h"

namespace fieldlock {
namespace {

/// Cancellations share a sweep, so that requests need no index.
constexpr Duration cancellation_delay = 2ms;

}  // namespace

void UnansweredRequests::cancel(Requester requester) {
  const auto [position, is_new] = cancelled_ids_.try_emplace(
      {requester.peer, requester.request_id % RequestTable::id_step}, requester.request_id);
  if (!is_new && RequestTable::is_later_copy(requester.request_id, position->second))
    position->second = requester.request_id;
  schedule_sweep(cancellation_delay);
}

bool UnansweredRequests::is_abandoned(const Requester& requester) const {
  const auto cancelled = cancelled_ids_.find({requester.peer, requester.request_id % RequestTable::id_step});
  if (cancelled != cancelled_ids_.end() &&
      !RequestTable::is_later_copy(requester.request_id, cancelled->second))
    return true;
  const MeshEndpoint& mesh = context_.mesh;
  if (requester.peer.server == mesh.get_self().server) return false;
  // A router keeps probing a leader that owes it a reply, so a live sender is never silent.
  return mesh.is_superseded(requester.peer) ||
         mesh.get_last_receive_time(requester.peer.server) < context_.scheduler.get_time() - silence_timeout_;
}

void UnansweredRequests::schedule_sweep(Duration delay) {
  const TimePoint time = context_.scheduler.get_time() + delay;
  if (time >= sweep_time_) return;
  sweep_time_ = time;
  sweep_timer_ = {context_.scheduler, time, [this] { sweep(); }};
}

void UnansweredRequests::sweep() {
  sweep_time_ = TimePoint::max();
  std::vector<Cancellation*> cancellations;
  for (Entry& entry : entries_) {
    if (entry.cancellation.is_due(context_.scheduler.get_time()) || is_abandoned(entry.requester))
      cancellations.push_back(&entry.cancellation);
  }
  cancelled_ids_.clear();
  // Newest first, so that no request passes its locks to another cancelled one. Each ends only its own entry.
  for (; !cancellations.empty(); cancellations.pop_back()) cancellations.back()->cancel();
  if (!entries_.empty()) schedule_sweep(sweep_interval);
}

}  // namespace fieldlock
