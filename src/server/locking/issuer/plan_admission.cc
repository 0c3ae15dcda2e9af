#include "server/locking/issuer/plan_admission.h"

#include <utility>

namespace fieldlock {
namespace {

/// Apart from the flow of yield_background_work.
constexpr std::uint64_t flow_id = 1;

}  // namespace

void PlanAdmission::Turn::await_suspend(std::coroutine_handle<> waiter) {
  waiter_ = waiter;
  ++admission_.delayed_count_;
  const auto [queue, is_new] = admission_.queues_.try_emplace(client_);
  if (is_new) admission_.order_.push_back(client_);
  queue->second.push_back(*this);
  // Without other waiters the shard lacks budget or log space, so the new task suspends before it resumes
  // one.
  if (admission_.tasks_.get_task_count() == 0) admission_.tasks_.spawn(admission_.resume_waiters());
}

Task<> PlanAdmission::resume_waiters() {
  while (!order_.empty()) {
    co_await state_.wait_for_log_space();
    if (used_cost_ >= budget) {
      co_await scheduler_.get_work_queue().wait_in_queue(WorkClass::background, flow_id, used_cost_);
      used_cost_ = 0;
      continue;
    }
    const auto queue = queues_.find(order_.front());
    order_.pop_front();
    std::coroutine_handle<> waiter;
    if (!queue->second.empty()) {
      waiter = queue->second.front().waiter_;
      queue->second.pop_front();
    }
    if (queue->second.empty()) {
      queues_.erase(queue);
    } else {
      order_.push_back(queue->first);
    }
    if (waiter) waiter.resume();
  }
}

}  // namespace fieldlock
