#include "server/storage/worker_pool.h"

#include <pthread.h>

#include <cerrno>
#include <exception>
#include <system_error>
#include <utility>

#include "common/base/check.h"
#include "common/base/prefaulted_heap.h"

namespace fieldlock {

WorkerPool::WorkerPool(std::string name, unsigned thread_count, ThreadRole role, unsigned max_thread_count)
    : name_(std::move(name)), role_(role), max_thread_count_(max_thread_count) {
  check(thread_count > 0, "thread_count is positive");
  ::sem_init(&job_count_, /*pshared=*/0, 0);
  const std::scoped_lock lock{mutex_};
  for (unsigned index = 0; index < thread_count; ++index) add_thread();
}

void WorkerPool::add_thread() {
  threads_.emplace_back([this] {
    ::pthread_setname_np(::pthread_self(), name_.c_str());
    place_thread(role_);
    // These threads fill the block cache in turn with the event loops, and only one arena's threads reuse
    // the pages that it has freed.
    if (role_ != ThreadRole::background) use_prefaulted_heap();
    run_jobs();
  });
  ++idle_thread_count_;
}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock{mutex_};
    is_stopping_ = true;
  }
  for (std::size_t count = 0; count < threads_.size(); ++count) ::sem_post(&job_count_);
  threads_.clear();
  ::sem_destroy(&job_count_);
}

void WorkerPool::submit(Action job, std::uint32_t queue_id) {
  {
    const std::scoped_lock lock{mutex_};
    std::deque<Action>& queue = queues_[queue_id];
    if (queue.empty()) ready_queue_ids_.push_back(queue_id);
    queue.push_back(std::move(job));
  }
  ::sem_post(&job_count_);
}

Action WorkerPool::wait_for_job() {
  while (::sem_wait(&job_count_) != 0) check(errno == EINTR, "sem_wait fails only when it is interrupted");
  const std::scoped_lock lock{mutex_};
  if (is_stopping_) return nullptr;
  const std::uint32_t queue_id = ready_queue_ids_.front();
  ready_queue_ids_.pop_front();
  std::deque<Action>& queue = queues_.at(queue_id);
  Action job = std::move(queue.front());
  queue.pop_front();
  if (!queue.empty()) ready_queue_ids_.push_back(queue_id);
  // A worker adds the thread, because it would inherit the priority and the CPUs of an event loop.
  if (--idle_thread_count_ == 0 && threads_.size() < max_thread_count_) {
    try {
      add_thread();
    } catch (const std::system_error&) {
      max_thread_count_ = 0;  // The process has reached its limit of threads.
    }
  }
  return job;
}

void WorkerPool::run_jobs() {
  try {
    for (; Action job = wait_for_job(); ++idle_thread_count_) job();
  } catch (const std::exception& error) {
    abort_with_message(error.what());
  }
}

}  // namespace fieldlock
