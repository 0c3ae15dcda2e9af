#pragma once

#include <algorithm>
#include <optional>
#include <variant>

#include "common/base/scheduler.h"
#include "common/base/task.h"

namespace fieldlock {

/// A scheduler whose time the test advances.
struct ManualScheduler : Scheduler {
  ManualScheduler() { set_time(TimePoint{100s}, 0); }

  /// Runs each timer that is due within `duration`, at its deadline.
  void advance(Duration duration = {}) {
    const TimePoint end_time = get_time() + duration;
    for (run_ready(); get_time() < end_time; run_ready()) {
      run_queued_work();
      set_time(std::min(end_time, get_next_deadline()), 0);
    }
  }
};

/// Starts a task and keeps its result. Destruction cancels the task.
template <class Value>
class StartedTask {
 public:
  explicit StartedTask(Task<Value> task) { scope_.spawn(store_result(std::move(task))); }

  [[nodiscard]] bool is_finished() const { return result_.has_value(); }
  [[nodiscard]] const auto& get_result() const { return result_.value(); }

 private:
  Task<> store_result(Task<Value> task) {
    if constexpr (std::is_void_v<Value>) {
      co_await task;
      result_.emplace();
    } else {
      result_ = co_await task;
    }
  }

  std::optional<std::conditional_t<std::is_void_v<Value>, std::monostate, Value>> result_;
  TaskScope scope_;
};

}  // namespace fieldlock
