#pragma once

#include <coroutine>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/base/clock.h"
#include "common/base/task.h"

namespace fieldlock {

/// Interrupts the waits of one request whose caller no longer needs it.
class Cancellation {
 public:
  template <class Value>
  class [[nodiscard]] Awaiter {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    Awaiter(Cancellation& cancellation, Task<Value> task)
        : cancellation_(cancellation), task_(std::move(task)) {}
    ~Awaiter() { cancellation_.waiter_ = nullptr; }

    [[nodiscard]] bool await_ready() const { return cancellation_.is_cancelled_; }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> waiter) {
      cancellation_.waiter_ = waiter;
      return task_.await_suspend(waiter);
    }
    auto await_resume() {
      if constexpr (std::is_void_v<Value>) {
        return !cancellation_.is_cancelled_;
      } else {
        return cancellation_.is_cancelled_ ? std::nullopt : std::optional<Value>{task_.await_resume()};
      }
    }

   private:
    Cancellation& cancellation_;
    Task<Value> task_;
  };

  explicit Cancellation(TimePoint deadline = TimePoint::max()) : deadline_(deadline) {}

  /// Returns whether the request must not begin any more.
  [[nodiscard]] bool is_due(TimePoint now) const { return is_cancelled_ || now >= deadline_; }

  /// Runs `task`, or destroys it at cancel. Awaiting yields its value as an optional, or for a Task<> whether
  /// it has finished. Calls must not be nested.
  template <class Value>
  Awaiter<Value> run_interruptibly(Task<Value> task) {
    return {*this, std::move(task)};
  }

  /// Resumes an interrupted request at once, which may destroy this object. It must not run inside a task.
  void cancel() {
    is_cancelled_ = true;
    if (waiter_) std::exchange(waiter_, nullptr).resume();
  }

 private:
  TimePoint deadline_;
  bool is_cancelled_ = false;
  std::coroutine_handle<> waiter_;
};

}  // namespace fieldlock
