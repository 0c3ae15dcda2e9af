#pragma once

#include <string>
#include <vector>

#include "fieldlock/client.h"

namespace fieldlock::cli {

[[nodiscard]] std::string format_status_json(const ClusterStatus& status, bool includes_counters);
[[nodiscard]] std::string format_status_table(const ClusterStatus& status, bool includes_counters);

/// Returns a line, or nothing if `racks` is empty. See ClusterStatus::critical_racks.
[[nodiscard]] std::string format_critical_racks(const std::vector<std::string>& racks);

}  // namespace fieldlock::cli
