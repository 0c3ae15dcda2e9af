#include "server/storage/read_timer.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {

thread_local ReadTimer* current_timer = nullptr;

}  // namespace

ReadTimer::Scope::Scope(ReadTimer& timer) { current_timer = &timer; }

ReadTimer::Scope::~Scope() { current_timer = nullptr; }

ReadTimer::TimedRead::TimedRead() : timer_(current_timer) {
  if (timer_ == nullptr) return;
  const std::scoped_lock lock{timer_->mutex_};
  start_time_ = timer_->start_times_.insert(BootClock::now());
}

ReadTimer::TimedRead::~TimedRead() {
  if (timer_ == nullptr) return;
  const TimePoint end_time = BootClock::now();
  const std::scoped_lock lock{timer_->mutex_};
  timer_->finished_duration_ += end_time - *start_time_;
  ++timer_->finished_count_;
  timer_->start_times_.erase(start_time_);
}

Duration ReadTimer::take_latency() {
  // The event loop must not wait for a preempted thread of lower priority.
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return latency_;
  const Duration mean =
      std::exchange(finished_duration_, {}) / std::max<std::int64_t>(std::exchange(finished_count_, 0), 1);
  latency_ = start_times_.empty() ? mean : std::max(mean, BootClock::now() - *start_times_.begin());
  return latency_;
}

}  // namespace fieldlock
