#pragma once

// A frame between a client and its session server costs as much as several calls. A session with many calls in
// flight soon has further messages, so a frame with few of them waits longer. By Little's law, the time in
// which a sixth of the calls in flight arrive is a sixth of their latency.

#include <algorithm>
#include <cstddef>

#include "common/base/clock.h"

namespace fieldlock {

[[nodiscard]] inline bool is_sparse_frame(std::size_t message_count, std::size_t in_flight_call_count) {
  constexpr std::size_t max_frame_count_in_flight = 6;
  return message_count * max_frame_count_in_flight < in_flight_call_count;
}

/// Returns the least time between a frame and a sparse one. `interval` is that for other frames.
[[nodiscard]] inline Duration get_sparse_frame_interval(Duration interval) {
  constexpr int max_interval_count = 3;
  constexpr Duration max_interval = 4ms;
  return std::max(interval, std::min(max_interval_count * interval, max_interval));
}

}  // namespace fieldlock
