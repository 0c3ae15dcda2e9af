#pragma once

#include <cstddef>
#include <deque>
#include <mutex>

#include "common/base/clock.h"
#include "common/base/scheduler.h"

namespace fieldlock {

/// Bounds the requests that one process has at a service. The bound halves when the service is overloaded,
/// and grows by one for each window of other results. So the queue of an overloaded service stays in its
/// clients, where it costs no connections and causes no timeouts. It is thread-safe.
class RequestWindow {
 public:
  static constexpr std::size_t min_size = 2;
  static constexpr std::size_t max_size = 256;

  /// Runs `start` now, or within a later finish_request. Each start needs one such call.
  void start_request(Action start);
  /// `start_time` is when the request's `start` ran.
  void finish_request(TimePoint start_time, TimePoint time, bool is_overloaded);

 private:
  std::mutex mutex_;
  std::deque<Action> queue_;
  std::size_t running_count_ = 0;
  double size_ = max_size;
  TimePoint reduction_time_ = TimePoint::min();
};

}  // namespace fieldlock
