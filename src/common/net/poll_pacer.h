#pragma once

#include <cstddef>

#include "common/base/clock.h"

namespace fieldlock {

/// Makes a loaded event loop poll at a fixed interval, like interrupt coalescing in a network card. Waking a
/// thread that sleeps in epoll costs the sender more than the send itself, and input that is handled together
/// shares frames and syncs. A loop with little input polls at once.
class PollPacer {
 public:
  /// Returns how long to sleep before the next poll, without watching for input.
  [[nodiscard]] Duration get_delay(TimePoint time) const;
  void record_poll(TimePoint time, std::size_t event_count);

 private:
  TimePoint last_poll_time_;
  TimePoint window_start_;
  std::size_t window_event_count_ = 0;
  bool is_pacing_ = false;
};

}  // namespace fieldlock
