#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/benchmark.h"

namespace fieldlock::bench {

/// A slower network does not extend the latency limits further.
inline constexpr Duration max_network_tail = std::chrono::milliseconds{25};

/// Returns the result object that docs/benchmarks.md describes. Each call's limit grows by 3 times
/// `network_tail`, and each job's by 8 times.
[[nodiscard]] nlohmann::ordered_json build_report(const Workload& workload, const RunResult& result,
                                                  Duration network_tail = {});

/// Returns the main figures of `report` as text for people.
[[nodiscard]] std::string format_report(const nlohmann::ordered_json& report);

}  // namespace fieldlock::bench
