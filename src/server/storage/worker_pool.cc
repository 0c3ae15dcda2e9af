#include "server/storage/worker_pool.h"

#include <pthread.h>

#include <cerrno>
#include <exception>
#include <utility>

#include "common/base/check.h"
#include "common/base/prefaulted_heap.h"

namespace fieldlock {

WorkerPool::WorkerPool(const std::string& name, unsigned thread_count, ThreadRole role) {
  check(thread_count > 0, "thread_count is positive");
  ::sem_init(&job_count_, /*pshared=*/0, 0);
  for (unsigned index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, name, role] {
      ::pthread_setname_np(::pthread_self(), name.c_str());
      place_thread(role);
      // These threads fill the block cache in turn with the event loops, and only one arena's threads reuse
      // the pages that it has freed.
      if (role != ThreadRole::background) use_prefaulted_heap();
      run_jobs();
    });
  }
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

void WorkerPool::submit(Action job) {
  {
    const std::scoped_lock lock{mutex_};
    jobs_.push_back(std::move(job));
  }
  ::sem_post(&job_count_);
}

Action WorkerPool::wait_for_job() {
  while (::sem_wait(&job_count_) != 0) check(errno == EINTR, "sem_wait fails only when it is interrupted");
  const std::scoped_lock lock{mutex_};
  if (is_stopping_) return nullptr;
  Action job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void WorkerPool::run_jobs() {
  try {
    while (Action job = wait_for_job()) job();
  } catch (const std::exception& error) {
    abort_with_message(error.what());
  }
}

}  // namespace fieldlock
