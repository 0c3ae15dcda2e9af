#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/benchmark.h"

namespace fieldlock::bench {

/// Returns the result object that docs/reference/benchmarks.md describes.
[[nodiscard]] nlohmann::ordered_json build_report(Workload workload, const RunResult& result);

/// Returns the main figures of `report` as text for people.
[[nodiscard]] std::string format_report(const nlohmann::ordered_json& report);

}  // namespace fieldlock::bench
