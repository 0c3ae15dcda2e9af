#pragma once

// Coroutines for single-threaded protocol code. A Task starts when it is awaited or spawned. Destroying a
// TaskScope destroys its suspended tasks, which is the only form of cancellation.

#include <coroutine>
#include <cstddef>
#include <exception>
#include <optional>
#include <utility>

#include "common/base/intrusive_list.h"

namespace fieldlock {

namespace task_detail {
template <class Value>
struct ResultSlot {
  void return_value(Value value) { result.emplace(std::move(value)); }
  Value take_result() { return std::move(*result); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<Value> result;
};
template <>
struct ResultSlot<void> {
  void return_void() {}
  void take_result() {}
};
}  // namespace task_detail

// NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static)
template <class Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::ResultSlot<Value> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };
    Task get_return_object() { return Task{std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }
    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  Value await_resume() { return handle_.promise().take_result(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}
  std::coroutine_handle<promise_type> handle_;
};

/// Owns concurrently running tasks. Declare it after the members that its tasks use. A task must not destroy
/// its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  TaskScope(TaskScope&&) = delete;
  TaskScope& operator=(TaskScope&&) = delete;
  ~TaskScope() { cancel_all(); }

  /// Runs `task` at once, until its first suspension.
  void spawn(Task<> task) { run_root(std::move(task)); }

  /// Destroys all tasks, newest first.
  void cancel_all() {
    while (!roots_.empty()) std::coroutine_handle<Root::promise_type>::from_promise(roots_.back()).destroy();
  }

  [[nodiscard]] std::size_t get_task_count() const { return task_count_; }

 private:
  struct Root {
    struct promise_type {  // NOLINT(cppcoreguidelines-special-member-functions)
      promise_type(TaskScope& owner, Task<>& /*task*/) : scope(&owner) {
        scope->roots_.push_back(*this);
        ++scope->task_count_;
      }
      ~promise_type() { --scope->task_count_; }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
      TaskScope* scope;
      ListHook hook;
    };
  };

  Root run_root(Task<> task) { co_await task; }

  IntrusiveList<Root::promise_type, &Root::promise_type::hook> roots_;
  std::size_t task_count_ = 0;
};
// NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

}  // namespace fieldlock
