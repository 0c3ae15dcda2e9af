#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <coroutine>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "common/base/scheduler.h"
#include "common/base/task.h"

namespace fieldlock {

/// A value that arrives later, for one awaiting task. Copies share the value, so a callback keeps a copy and
/// calls set. The task resumes through the scheduler, never inside set, and not at all if it was destroyed.
/// All copies stay on one thread.
template <class Value = std::monostate>
class Future {
  struct State : boost::intrusive_ref_counter<State, boost::thread_unsafe_counter> {
    explicit State(Scheduler& state_scheduler) : scheduler(&state_scheduler) {}
    Scheduler* scheduler;
    std::optional<Value> value;
    std::coroutine_handle<> waiter;
  };

  template <class Returned>
  class Awaiter {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    explicit Awaiter(boost::intrusive_ptr<State> state) : state_(std::move(state)) {}
    ~Awaiter() { state_->waiter = nullptr; }
    [[nodiscard]] bool await_ready() const { return state_->value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) { state_->waiter = waiter; }
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
    Returned await_resume() { return std::forward<Returned>(*state_->value); }

   private:
    boost::intrusive_ptr<State> state_;
  };

 public:
  explicit Future(Scheduler& scheduler) : state_(new State{scheduler}) {}

  /// The first call provides the value; later calls do nothing.
  void set(const Value& value) const { set(auto(value)); }
  void set(Value&& value = {}) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    state_->scheduler->post([state = state_] {
      if (state->waiter) std::exchange(state->waiter, nullptr).resume();
    });
  }

  [[nodiscard]] bool is_set() const { return state_->value.has_value(); }
  /// Returns whether no other copy exists, so that nothing can await the value.
  [[nodiscard]] bool is_abandoned() const { return state_->use_count() == 1; }
  Awaiter<Value> operator co_await() const { return Awaiter<Value>{state_}; }
  /// Awaiting the result yields a reference to the value, which is valid while this future exists.
  [[nodiscard]] Awaiter<Value&> wait_in_place() const { return Awaiter<Value&>{state_}; }

 private:
  boost::intrusive_ptr<State> state_;
};

/// Tasks that wait for one condition. They resume in arrival order.
class WaitQueue {
 public:
  [[nodiscard]] Future<> wait(Scheduler& scheduler) { return waiters_.emplace_back(scheduler); }
  [[nodiscard]] bool is_empty() const { return waiters_.empty(); }
  void notify_all() {
    for (const Future<>& waiter : std::exchange(waiters_, {})) waiter.set();
  }

 private:
  std::vector<Future<>> waiters_;
};

inline Task<> sleep_until(Scheduler& scheduler, TimePoint deadline) {
  const Future<> expiry{scheduler};
  const Timer timer{scheduler, deadline, [expiry] { expiry.set(); }};
  co_await expiry;
}

inline Task<> sleep_for(Scheduler& scheduler, Duration delay) {
  return sleep_until(scheduler, scheduler.get_time() + delay);
}

}  // namespace fieldlock
