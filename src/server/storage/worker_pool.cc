#include "server/storage/worker_pool.h"

#include <pthread.h>

#include <exception>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {

WorkerPool::WorkerPool(const std::string& name, unsigned thread_count, ThreadRole role) {
  check(thread_count > 0, "thread_count is positive");
  for (unsigned index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, name, role] {
      ::pthread_setname_np(::pthread_self(), name.c_str());
      place_thread(role);
      run_jobs();
    });
  }
}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock{mutex_};
    is_stopping_ = true;
  }
  job_submitted_.notify_all();
}

void WorkerPool::submit(Action job) {
  {
    const std::scoped_lock lock{mutex_};
    jobs_.push_back(std::move(job));
  }
  job_submitted_.notify_one();
}

Action WorkerPool::wait_for_job() {
  std::unique_lock lock{mutex_};
  job_submitted_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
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
