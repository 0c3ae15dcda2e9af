#include "common/base/scheduler.h"

#include <algorithm>

namespace fieldlock {

void Scheduler::set_time(TimePoint time, std::int64_t wall_time_ns) {
  time_ = std::max(time_, time);
  wall_time_ns_ = wall_time_ns;
  work_queue_.set_time(time_);
}

void Scheduler::run_ready() {
  while (get_action_deadline() <= time_) {
    Action action;
    if (ready_.empty()) {
      action = std::move(timers_.begin()->second);
      timers_.erase(timers_.begin());
    } else {
      action = std::move(ready_.front());
      ready_.pop_front();
    }
    action();
  }
}

void Scheduler::run_queued_work(const IterationCost& iteration) {
  const bool has_backlog = work_queue_.has_backlog();
  work_queue_.run_slice(iteration);
  if (!has_backlog) return;
  run_ready();
  // The next iteration sends the output.
  post([] {});
}

TimePoint Scheduler::get_next_deadline() const {
  const TimePoint deadline = get_action_deadline();
  return work_queue_.has_backlog() ? std::min(deadline, time_ + WorkQueue::unit_duration) : deadline;
}

TimePoint Scheduler::get_action_deadline() const {
  if (!ready_.empty()) return time_;
  return timers_.empty() ? TimePoint::max() : timers_.begin()->first.first;
}

Timer::Timer(Scheduler& scheduler, TimePoint deadline, Action action)
    : scheduler_(&scheduler), key_(deadline, ++scheduler.timer_count_) {
  scheduler.timers_.emplace(key_, std::move(action));
}

Timer& Timer::operator=(Timer&& other) noexcept {
  if (this != &other) {
    cancel();
    scheduler_ = std::exchange(other.scheduler_, nullptr);
    key_ = other.key_;
  }
  return *this;
}

void Timer::cancel() {
  // The extracted action is destroyed after the map is consistent again, because it may own other timers.
  if (scheduler_ != nullptr) std::exchange(scheduler_, nullptr)->timers_.extract(key_);
}

}  // namespace fieldlock
