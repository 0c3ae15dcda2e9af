#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/benchmark.h"

namespace fieldlock::bench {

/// Returns the result object that docs/benchmarks.md describes. `is_across_machines` extends each call's
/// limit by 3 idle round trips, and each job's by 11.
[[nodiscard]] nlohmann::ordered_json build_report(const Workload& workload, const RunResult& result,
                                                  bool is_across_machines);

/// Returns the main figures of `report` as text for people.
[[nodiscard]] std::string format_report(const nlohmann::ordered_json& report);

}  // namespace fieldlock::bench
