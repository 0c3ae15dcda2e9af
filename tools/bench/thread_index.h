#pragma once

#include <atomic>
#include <cstddef>

namespace fieldlock::bench {

/// Returns consecutive numbers to the threads in the order of their first calls, to select a stripe.
inline std::size_t get_thread_index() {
  static std::atomic<std::size_t> next_index{0};
  thread_local const std::size_t index = next_index++;
  return index;
}

}  // namespace fieldlock::bench
