#include "common/base/work_queue.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// Each class may use this share (1/N) of the iteration's duration, so work without a class cannot starve it.
constexpr int min_slice_divisor = 4;
/// Calls extend an iteration to this multiple of the mean time of its I/O. That bounds the throughput that
/// short iterations cost.
constexpr int iteration_duration_per_io_duration = 3;
constexpr int io_smoothing_divisor = 16;
constexpr Duration max_slice_duration = 10ms;

}  // namespace

WorkQueue::Turn::~Turn() {
  if (hook_.is_linked()) flow_->cost -= cost_;
}

void WorkQueue::Turn::add_cost(std::size_t cost) {
  cost_ += cost;
  flow_->cost += cost;
}

void WorkQueue::Turn::await_suspend(std::coroutine_handle<> waiter) {
  ClassQueue& queue = queue_.get_queue(work_class_);
  const auto [position, is_new] = queue.flows.try_emplace(flow_id_);
  flow_ = &position->second;
  if (is_new) queue.order.emplace_back(flow_id_, flow_);
  flow_->turns.push_back(*this);
  flow_->cost += cost_;
  queue_time_ = queue_.time_;
  waiter_ = waiter;
}

bool WorkQueue::has_backlog() const {
  return std::ranges::any_of(queues_, [](const ClassQueue& queue) { return !queue.order.empty(); });
}

void WorkQueue::run_slice(const IterationCost& iteration) {
  mean_io_duration_ += (iteration.io_duration - mean_io_duration_) / io_smoothing_divisor;
  const auto run_class = [&](WorkClass work_class, Duration min_duration) {
    const Duration duration = std::max(min_duration, iteration.duration / min_slice_divisor);
    run_turns(get_queue(work_class),
              std::max<std::size_t>(options_.budget, std::min(duration, max_slice_duration) / unit_duration));
  };
  run_class(WorkClass::revoke, {});
  const Duration extension = iteration_duration_per_io_duration * mean_io_duration_ - iteration.duration;
  run_class(WorkClass::read, extension);
  run_class(WorkClass::mutation,
            extension - unit_duration * static_cast<int>(get_queue(WorkClass::read).used_budget));
  run_class(WorkClass::background, {});
  for (ClassQueue& queue : queues_) queue.used_budget = 0;
}

void WorkQueue::run_turns(ClassQueue& queue, std::size_t budget) {
  for (queue.used_budget = 0, queue.delay = {}; !queue.order.empty() && queue.used_budget < budget;) {
    const auto [flow_id, flow] = queue.order.front();
    queue.order.pop_front();
    Turn* turn = flow->turns.empty() ? nullptr : &flow->turns.front();
    if (turn != nullptr) {
      flow->turns.pop_front();
      flow->cost -= turn->cost_;
    }
    output_delay_ = std::min<Duration>(unit_duration * flow->cost, options_.max_output_delay);
    if (flow->turns.empty()) {
      queue.flows.erase(flow_id);
    } else {
      queue.order.emplace_back(flow_id, flow);
    }
    if (turn == nullptr) continue;
    queue.used_budget += turn->cost_;
    queue.delay = std::max(queue.delay, time_ - turn->queue_time_);
    turn->waiter_.resume();
  }
  output_delay_ = {};
  if (queue.order.empty()) queue.delay = {};
}

}  // namespace fieldlock
