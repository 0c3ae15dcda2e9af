#pragma once

#include <semaphore.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/base/scheduler.h"
#include "common/base/thread_placement.h"

namespace fieldlock {

/// Starts the jobs of one queue in order of submission, and takes the queues in turn. An exception from a job
/// stops the process. The destructor waits for running jobs and discards queued ones. The queue is bounded by
/// the submitters' requests in flight.
class WorkerPool {
 public:
  /// `name` appears in profiles and has at most 15 bytes.
  /// While all threads are busy, it adds more, up to `max_thread_count`.
  WorkerPool(std::string name, unsigned thread_count, ThreadRole role, unsigned max_thread_count = 0);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  WorkerPool(WorkerPool&&) = delete;
  WorkerPool& operator=(WorkerPool&&) = delete;
  ~WorkerPool();

  void submit(Action job, std::uint32_t queue_id = 0);

 private:
  /// Returns an empty action when the pool stops.
  Action wait_for_job();
  void run_jobs();
  /// Requires mutex_.
  void add_thread();

  std::string name_;
  ThreadRole role_;
  unsigned max_thread_count_;
  std::mutex mutex_;
  /// Counts the jobs. Signaling a condition variable of glibc can wait until an earlier waiter has run, which
  /// stalled real-time event loops for milliseconds.
  sem_t job_count_{};
  std::map<std::uint32_t, std::deque<Action>> queues_;
  std::deque<std::uint32_t> ready_queue_ids_;  ///< Those with jobs, in the order of their turns.
  std::atomic<std::size_t> idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace fieldlock
