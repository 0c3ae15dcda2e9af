#include "common/base/scheduler.h"

#include <algorithm>

namespace fieldlock {

void Scheduler::set_time(TimePoint time, std::int64_t wall_time_ns) {
  time_ = std::max(time_, time);
  wall_time_ns_ = wall_time_ns;
}

void Scheduler::run_ready() {
  while (get_next_deadline() <= time_) {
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

TimePoint Scheduler::get_next_deadline() const {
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
