#pragma once

#include <cstdint>

namespace fieldlock::bench {

/// One of the processes that share a run. Process 0 sets up, recounts and reports.
struct Process {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  /// Returns how many of `item_count` items this process gets, if item i goes to process i modulo `count`.
  [[nodiscard]] std::uint64_t get_share(std::uint64_t item_count) const {
    return (item_count + count - 1 - index) / count;
  }
};

}  // namespace fieldlock::bench
