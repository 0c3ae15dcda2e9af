#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "common/base/clock.h"

namespace fieldlock {

/// Counts durations in buckets whose upper bounds double, from 125 µs to 16.384 s.
struct LatencyHistogram {
  static constexpr Duration first_bound = 125us;
  static constexpr std::size_t bound_count = 18;

  static constexpr Duration get_bound(std::size_t index) { return first_bound * (1U << index); }

  void record(Duration duration) {
    const auto multiple = static_cast<std::uint64_t>(std::max(duration - 1ns, 0ns) / first_bound);
    ++counts[std::min<std::size_t>(std::bit_width(multiple), bound_count)];
    sum_seconds += std::chrono::duration<double>{duration}.count();
  }

  std::array<std::uint64_t, bound_count + 1> counts{};  ///< The last bucket has no upper bound.
  double sum_seconds = 0;
};

}  // namespace fieldlock
