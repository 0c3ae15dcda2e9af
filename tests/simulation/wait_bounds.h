#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/base/clock.h"
#include "common/json/call_json.h"

namespace fieldlock::simulation {

/// Checks the bound of P3 in a history without faults: a call waits for at most one lease, and one more for
/// each explicit lock that may precede it. Returns a description of each call that took longer.
[[nodiscard]] std::vector<std::string> list_long_waits(std::span<const HistoryRecord> records,
                                                       Duration lease);

}  // namespace fieldlock::simulation
