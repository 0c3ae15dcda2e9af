#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

#include "common/base/clock.h"
#include "common/base/work_queue.h"

namespace fieldlock {

using Action = std::move_only_function<void()>;

/// Time and deferred work for single-threaded protocol code. It reads no clock: its host sets the time.
class Scheduler {
 public:
  [[nodiscard]] TimePoint get_time() const { return time_; }
  [[nodiscard]] std::int64_t get_wall_time_ns() const { return wall_time_ns_; }

  /// Lease checks are safe only if the host reads `time` after it has received the input that it delivers
  /// next.
  void set_time(TimePoint time, std::int64_t wall_time_ns);

  /// Queues `action` for the current or next run_ready. It cannot be cancelled.
  void post(Action action) { ready_.push_back(std::move(action)); }

  /// Runs posted actions and due timers until none is left.
  void run_ready();

  [[nodiscard]] WorkQueue& get_work_queue() { return work_queue_; }
  /// Ends an iteration with a slice of the work queue. The host calls it after sending the iteration's
  /// output.
  void run_queued_work(const IterationCost& iteration = {});

  /// Returns when the next iteration is due: the current time if an action is posted, TimePoint::max() if
  /// never.
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  friend class Timer;
  using TimerKey = std::pair<TimePoint, std::uint64_t>;

  [[nodiscard]] TimePoint get_action_deadline() const;

  TimePoint time_;
  std::int64_t wall_time_ns_ = 0;
  std::uint64_t timer_count_ = 0;
  WorkQueue work_queue_;
  std::deque<Action> ready_;
  absl::btree_map<TimerKey, Action> timers_;
};

/// Awaiting the result lets the loop handle its input before the task continues. Such tasks take turns, and
/// one continues in each iteration unless iterations are long.
inline WorkQueue::Turn yield_background_work(Scheduler& scheduler) {
  constexpr std::size_t step_cost = 1024;
  return scheduler.get_work_queue().wait_in_queue(WorkClass::background, 0, step_cost);
}

/// Runs an action once at a deadline, unless it is destroyed or reassigned first. The action may do either.
class Timer {
 public:
  Timer() = default;
  Timer(Scheduler& scheduler, TimePoint deadline, Action action);
  Timer(Scheduler& scheduler, Duration delay, Action action)
      : Timer(scheduler, scheduler.get_time() + delay, std::move(action)) {}
  Timer(Timer&& other) noexcept
      : scheduler_(std::exchange(other.scheduler_, nullptr)), key_(std::move(other.key_)) {}
  Timer& operator=(Timer&& other) noexcept;
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void cancel();
  [[nodiscard]] bool is_pending() const {
    return scheduler_ != nullptr && scheduler_->timers_.contains(key_);
  }

 private:
  Scheduler* scheduler_ = nullptr;
  Scheduler::TimerKey key_;
};

}  // namespace fieldlock
