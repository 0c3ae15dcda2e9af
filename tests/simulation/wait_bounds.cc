#include "simulation/wait_bounds.h"

#include <fmt/format.h>

#include <algorithm>

namespace fieldlock::simulation {
namespace {

/// For a call's own round trips and syncs, and for the queues of the smallest admission windows.
constexpr Duration max_latency = 1s;

}  // namespace

std::vector<std::string> list_long_waits(std::span<const HistoryRecord> records, Duration lease) {
  std::vector<std::string> descriptions;
  for (const HistoryRecord& record : records) {
    const Duration duration{record.end_ns - record.start_ns};
    if (duration <= lease + max_latency) continue;
    // Locks that were granted before the call end together, after its first lease.
    const std::int64_t lock_count = std::ranges::count_if(records, [&](const HistoryRecord& other) {
      return &other != &record && std::holds_alternative<Lock>(other.request) &&
             other.start_ns < record.end_ns && other.end_ns > record.start_ns;
    });
    if (duration <= (lease * 101 / 100 * (1 + lock_count)) + max_latency) continue;
    std::string line;
    append_history_record(line, record);
    descriptions.push_back(
        fmt::format("a call took {} ms beside {} lock calls: {}", duration / 1ms, lock_count, line));
  }
  return descriptions;
}

}  // namespace fieldlock::simulation
