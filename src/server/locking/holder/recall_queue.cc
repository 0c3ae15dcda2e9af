#include "server/locking/holder/recall_queue.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_queued_count = 65'536;
constexpr int max_age_lease_divisor = 10;
constexpr int max_halving_count = 8;
constexpr std::size_t revoke_count_per_work_unit = 4;

}  // namespace

void RecallQueue::add(Peer sender, const HolderMessage& message, std::size_t revoke_count) {
  if (recalls_.size() == max_queued_count) handle_oldest();
  recalls_.push_back({sender, message, revoke_count, context_.scheduler.get_time()});
  if (task_.get_task_count() == 0) task_.spawn(handle_recalls());
  if (!recalls_.empty()) context_.counters.record("session.recalls_deferred");
}

void RecallQueue::drain() {
  task_.cancel_all();
  while (!recalls_.empty()) handle_oldest();
}

// The time in the queue adds to a writer's wait for a paused holder, so the cost falls to 0 as a recall ages.
std::size_t RecallQueue::get_cost(const Entry& entry) const {
  const Duration age = context_.scheduler.get_time() - entry.arrival_time;
  const auto halving_count =
      age * max_halving_count / (context_.cluster_map.lease_duration / max_age_lease_divisor);
  if (halving_count >= max_halving_count) return 0;
  return 1 + ((entry.revoke_count / revoke_count_per_work_unit) >> halving_count);
}

Task<> RecallQueue::handle_recalls() {
  while (!recalls_.empty()) {
    if (const std::size_t cost = get_cost(recalls_.front()); cost != 0)
      co_await context_.scheduler.get_work_queue().wait_for_turn(WorkClass::revoke, 0, cost);
    handle_oldest();
  }
}

void RecallQueue::handle_oldest() {
  const Entry entry = std::move(recalls_.front());
  recalls_.pop_front();
  handler_(entry.sender, entry.message);
}

}  // namespace fieldlock
