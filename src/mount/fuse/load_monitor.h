#pragma once

#include <atomic>
#include <cstddef>

namespace fieldlock::mount {

/// Decides whether the readers may spend cores to save wake-ups, by polling and by adding readers early. That
/// pays for a busy mount, and is free on an idle machine. But many lightly used mounts on one machine would
/// take the cores of their callers. journal/directory-aliases.md has the measurements.
class LoadMonitor {
 public:
  static constexpr std::size_t min_busy_request_count = 1000;  ///< In a period of 100 ms.

  explicit LoadMonitor(std::size_t core_count) : core_count_(core_count) {}

  // These two are thread-safe.
  [[nodiscard]] bool may_spend_cores() const { return may_spend_cores_; }
  void record_request() {
    // A busy mount's readers then only share this cache line.
    if (request_count_ < min_busy_request_count) ++request_count_;
  }

  /// `count_runnable_threads` returns the count of the machine's other threads that run or wait for a core.
  void end_period(auto count_runnable_threads) {
    const std::size_t request_count = request_count_.exchange(0);
    if (request_count == 0) return;
    mean_runnable_count_ += (static_cast<double>(count_runnable_threads()) - mean_runnable_count_) / 4;
    may_spend_cores_ = request_count >= min_busy_request_count ||
                       4 * mean_runnable_count_ <= static_cast<double>(core_count_);
  }

 private:
  const std::size_t core_count_;
  double mean_runnable_count_ = 0;
  std::atomic<std::size_t> request_count_ = 0;
  std::atomic<bool> may_spend_cores_ = true;
};

}  // namespace fieldlock::mount
