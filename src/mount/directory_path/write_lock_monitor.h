#pragma once

#include <condition_variable>
#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "mount/directory_path/open_file.h"

namespace fieldlock::mount {

/// The threads that call OpenFile::service_write_lock. A call may wait for the cluster or the data directory,
/// so their count grows until one is idle. Thread-safe.
class WriteLockMonitor {
 public:
  explicit WriteLockMonitor(const WriteLockOptions& tuning) : tuning_(tuning) {}
  WriteLockMonitor(const WriteLockMonitor&) = delete;
  WriteLockMonitor& operator=(const WriteLockMonitor&) = delete;
  /// Services each file once more, which publishes and releases it if it has no writable handle.
  ~WriteLockMonitor();

  /// Keeps and services `file`, first after `delay`, until it needs no more service.
  void add_file(std::shared_ptr<OpenFile> file, Duration delay);

 private:
  void run_thread();
  // These need `mutex_`.
  void schedule_file(std::shared_ptr<OpenFile> file, Duration delay);
  void activate_thread();

  const WriteLockOptions& tuning_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::multimap<TimePoint, std::shared_ptr<OpenFile>> schedule_;
  /// When an idle thread wakes by itself. The others have no timeout, so that a due file wakes only one.
  TimePoint wake_time_ = TimePoint::max();
  std::size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace fieldlock::mount
