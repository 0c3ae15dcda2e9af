#pragma once

// Decides whether the rate of a run counts.

#include <optional>
#include <string>
#include <vector>

#include "bench/measurements.h"
#include "bench/workload.h"

namespace fieldlock::bench {

/// Returns the time from the end of the initial burst until every limit holds, both over the next second and
/// over the rest of the run. Returns nothing if they never do.
[[nodiscard]] std::optional<Duration> find_recovery_time(const Workload& workload,
                                                         const Measurements& result);

/// Returns a sentence for each reason why the rate does not count.
[[nodiscard]] std::vector<std::string> find_missed_limits(const Workload& workload,
                                                          const Measurements& result);

}  // namespace fieldlock::bench
