#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace fieldlock::page_cache {

/// Runs each task on an idle or a new thread, so that tasks can wait for each other. Thread-safe.
class TaskPool {
 public:
  TaskPool() = default;
  TaskPool(const TaskPool&) = delete;
  TaskPool& operator=(const TaskPool&) = delete;
  ~TaskPool() { join_threads(); }

  /// If no thread can be started, `task` waits for the end of another.
  void start_task(std::move_only_function<void()> task);
  /// Returns once no task runs or is queued.
  void join_threads();
  /// Counts the running and the queued tasks.
  [[nodiscard]] std::size_t get_task_count();

 private:
  void run_tasks();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::move_only_function<void()>> tasks_;
  std::vector<std::jthread> threads_;
  std::size_t idle_thread_count_ = 0;
  std::size_t running_task_count_ = 0;
  bool is_joining_ = false;
};

}  // namespace fieldlock::page_cache
