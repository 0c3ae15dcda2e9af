#include "mount/page_cache/task_pool.h"

#include <fmt/format.h>
#include <pthread.h>

#include <system_error>
#include <utility>

namespace fieldlock::page_cache {

void TaskPool::start_task(std::move_only_function<void()> task) {
  const std::scoped_lock lock{mutex_};
  tasks_.push_back(std::move(task));
  if (tasks_.size() <= idle_thread_count_) return condition_.notify_one();
  try {
    threads_.emplace_back([this] { run_tasks(); });
  } catch (const std::system_error& error) {
    fmt::print(stderr, "fieldlock: cannot start a thread: {}\n", error.what());
  }
}

void TaskPool::join_threads() {
  std::unique_lock lock{mutex_};
  is_joining_ = true;
  condition_.notify_all();
  while (!threads_.empty()) {
    std::vector<std::jthread> threads = std::exchange(threads_, {});
    lock.unlock();
    threads.clear();
    lock.lock();
  }
}

std::size_t TaskPool::get_task_count() {
  const std::scoped_lock lock{mutex_};
  return running_task_count_ + tasks_.size();
}

void TaskPool::run_tasks() {
  pthread_setname_np(pthread_self(), "fieldlock-pages");
  std::unique_lock lock{mutex_};
  while (true) {
    ++idle_thread_count_;
    condition_.wait(lock, [this] { return !tasks_.empty() || is_joining_; });
    --idle_thread_count_;
    if (tasks_.empty()) return;
    std::move_only_function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++running_task_count_;
    lock.unlock();
    task();
    task = nullptr;  // Its destructor may start a task.
    lock.lock();
    --running_task_count_;
  }
}

}  // namespace fieldlock::page_cache
