#pragma once

#include <semaphore.h>

#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/base/scheduler.h"
#include "common/base/thread_placement.h"

namespace fieldlock {

/// Starts jobs in order of submission. An exception from a job stops the process. The destructor waits for
/// running jobs and discards queued ones. The queue is bounded by the submitters' requests in flight.
class WorkerPool {
 public:
  /// `name` appears in profiles and has at most 15 bytes.
  WorkerPool(const std::string& name, unsigned thread_count, ThreadRole role);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  WorkerPool(WorkerPool&&) = delete;
  WorkerPool& operator=(WorkerPool&&) = delete;
  ~WorkerPool();

  void submit(Action job);

 private:
  /// Returns an empty action when the pool stops.
  Action wait_for_job();
  void run_jobs();

  std::mutex mutex_;
  /// Counts the jobs. Signaling a condition variable of glibc can wait until an earlier waiter has run, which
  /// stalled real-time event loops for milliseconds.
  sem_t job_count_{};
  std::deque<Action> jobs_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace fieldlock
