#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/base/clock.h"

namespace fieldlock::bench {

/// A log-linear histogram of durations, with a relative error of at most 1/128. Merging loses nothing.
struct Histogram {
  void record(Duration value);
  void merge(const Histogram& other);
  /// Removes the samples of `earlier`, a previous copy of this histogram. The maximum stays.
  void subtract(const Histogram& earlier);

  [[nodiscard]] std::uint64_t get_count() const { return count; }
  [[nodiscard]] Duration get_max() const { return max; }
  /// Never returns less than the exact quantile, so that rounding cannot satisfy a limit. Zero if empty.
  [[nodiscard]] Duration get_quantile(double quantile) const;

  // Public, so that the codec can send them to another process.
  std::vector<std::uint64_t> buckets;
  std::uint64_t count = 0;
  Duration max{};
};

}  // namespace fieldlock::bench
