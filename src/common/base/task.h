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
  void return_value(Value&& value) { result.emplace(std::move(value)); }
  void return_value(const Value& value) { result.emplace(value); }
  Value take_result() { return std::move(*result); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<Value> result;
};
template <>
struct ResultSlot<void> {  // NOLINT(cppcoreguidelines-special-member-functions)
  ~ResultSlot() { leave_scope(); }
  void return_void() {}
  void take_result() {}
  void leave_scope() {
    if (scope_task_count == nullptr) return;
    --*std::exchange(scope_task_count, nullptr);
    scope_hook.unlink();
  }
  std::size_t* scope_task_count = nullptr;  ///< Set while a TaskScope owns the task.
  ListHook scope_hook;
};
}  // namespace task_detail

// NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static)
template <class Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::ResultSlot<Value> {
    struct FinalAwaiter : std::suspend_always {
      /// A spawned task does not suspend at its end, which destroys its frame.
      [[nodiscard]] bool await_ready() const noexcept { return is_spawned; }
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
      bool is_spawned = false;
    };
    Task get_return_object() { return Task{std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {{}, !continuation}; }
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
  friend class TaskScope;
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
  void spawn(Task<> task) {
    const Handle handle = std::exchange(task.handle_, nullptr);
    tasks_.push_back(handle.promise());
    handle.promise().scope_task_count = &++task_count_;
    handle.resume();
  }

  /// Destroys all tasks, newest first.
  void cancel_all() {
    while (!tasks_.empty()) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast)
      auto& promise = static_cast<Task<>::promise_type&>(tasks_.back());
      promise.leave_scope();
      Handle::from_promise(promise).destroy();
    }
  }

  [[nodiscard]] std::size_t get_task_count() const { return task_count_; }

 private:
  using Handle = std::coroutine_handle<Task<>::promise_type>;
  using Member = task_detail::ResultSlot<void>;

  IntrusiveList<Member, &Member::scope_hook> tasks_;
  std::size_t task_count_ = 0;
};
// NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

}  // namespace fieldlock
