#pragma once

#include <cstdint>

namespace fieldlock::bench {

/// The reference clock showed a time from `earliest_ns` to `latest_ns`.
struct TimeInterval {
  std::int64_t earliest_ns = 0;
  std::int64_t latest_ns = 0;
};

/// The reference clock showed `reference_ns` at some moment between two readings of the local clock.
struct ClockSample {
  std::int64_t send_ns = 0;
  std::int64_t reference_ns = 0;
  std::int64_t receive_ns = 0;
};

/// Converts local times to intervals of another machine's clock. It assumes nothing about the offset or the
/// symmetry of the network, only a limit on the difference in rate.
class ClockBounds {
 public:
  /// NTP slews each of the two clocks by at most 500 ppm.
  static constexpr std::int64_t max_drift_ppm = 1000;

  explicit ClockBounds(const ClockSample& first_sample) : lower_(first_sample), upper_(first_sample) {}

  /// Returns false if `sample` contradicts the earlier ones, which means that a clock exceeded max_drift_ppm.
  [[nodiscard]] bool add_sample(const ClockSample& sample);
  [[nodiscard]] TimeInterval convert_time(std::int64_t local_ns) const;

 private:
  ClockSample lower_;  ///< The sample that gives the greatest lower bound.
  ClockSample upper_;
};

}  // namespace fieldlock::bench
