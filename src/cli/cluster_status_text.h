#pragma once

#include <string>

#include "fieldlock/client.h"

namespace fieldlock::cli {

[[nodiscard]] std::string format_status_json(const ClusterStatus& status, bool includes_counters);
[[nodiscard]] std::string format_status_table(const ClusterStatus& status, bool includes_counters);

}  // namespace fieldlock::cli
