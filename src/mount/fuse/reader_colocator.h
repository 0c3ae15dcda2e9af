#pragma once

#include <sched.h>
#include <sys/types.h>

#include <atomic>
#include <cstddef>
#include <functional>
#include <thread>

#include "common/base/clock.h"

namespace fieldlock::mount {

/// While one thread sends all requests, runs one reader on that thread's core. A request then costs two
/// context switches, and no wake-up of an idle core. journal/mount-scans.md has the measurements.
///
/// The reader has the policy SCHED_IDLE, because the kernel would otherwise wake the caller on another core.
/// Any other thread can starve it there. So a supervisor thread ends the colocation if the reader stalls.
/// Thread-safe.
class ReaderColocator {
 public:
  /// The supervisor calls both. `has_input` tells whether any work waits for a reader, and must not block.
  ReaderColocator(std::function<bool()> has_input, std::function<void()> handle_end);
  ReaderColocator(const ReaderColocator&) = delete;
  ReaderColocator& operator=(const ReaderColocator&) = delete;
  ~ReaderColocator() { stop_supervisor(); }

  /// Must precede the exit of any reader's thread.
  void stop_supervisor();

  /// A reader calls this for each request. It may become the colocated reader.
  void record_request(pid_t caller_thread_id);

  [[nodiscard]] bool is_active() const { return reader_thread_id_ > 0 && !has_other_caller_; }
  [[nodiscard]] bool is_this_thread_colocated() const;

 private:
  void run_supervisor(const std::stop_token& stop_token);
  /// Returns when the colocation must end.
  void supervise_reader(pid_t reader_thread_id, const std::stop_token& stop_token);
  void restore_scheduling(pid_t thread_id) const;

  const std::function<bool()> has_input_;
  const std::function<void()> handle_end_;
  const cpu_set_t cores_;  ///< Those of a reader that is not colocated.

  std::atomic<pid_t> caller_thread_id_ = 0;
  std::atomic<std::size_t> run_length_ = 0;  ///< The consecutive requests of that caller.
  std::atomic<TimePoint> run_start_time_{};
  std::atomic<std::size_t> min_run_length_;
  std::atomic<std::size_t> request_count_ = 0;  ///< Of the current colocation.
  std::atomic<bool> has_other_caller_ = false;
  /// 0 while a colocation may start, and negative without a supervisor.
  std::atomic<pid_t> reader_thread_id_ = -1;
  std::jthread supervisor_;  ///< Not started if this process could not leave SCHED_IDLE again.
};

}  // namespace fieldlock::mount
