#include "bench/clock_bounds.h"

#include <cstdlib>

namespace fieldlock::bench {
namespace {

/// Rounds up.
std::int64_t get_max_drift_ns(std::int64_t elapsed_ns) {
  return (std::abs(elapsed_ns) / (1'000'000 / ClockBounds::max_drift_ppm)) + 1;
}

std::int64_t get_lower_bound_ns(const ClockSample& sample, std::int64_t local_ns) {
  const std::int64_t elapsed_ns = local_ns - sample.receive_ns;
  return sample.reference_ns + elapsed_ns - get_max_drift_ns(elapsed_ns);
}

std::int64_t get_upper_bound_ns(const ClockSample& sample, std::int64_t local_ns) {
  const std::int64_t elapsed_ns = local_ns - sample.send_ns;
  return sample.reference_ns + elapsed_ns + get_max_drift_ns(elapsed_ns);
}

}  // namespace

bool ClockBounds::add_sample(const ClockSample& sample) {
  const std::int64_t now_ns = sample.receive_ns;
  if (get_lower_bound_ns(sample, now_ns) > get_lower_bound_ns(lower_, now_ns)) lower_ = sample;
  if (get_upper_bound_ns(sample, now_ns) < get_upper_bound_ns(upper_, now_ns)) upper_ = sample;
  const TimeInterval interval = convert_time(now_ns);
  return interval.earliest_ns <= interval.latest_ns;
}

TimeInterval ClockBounds::convert_time(std::int64_t local_ns) const {
  return {get_lower_bound_ns(lower_, local_ns), get_upper_bound_ns(upper_, local_ns)};
}

}  // namespace fieldlock::bench
