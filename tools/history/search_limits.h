#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

namespace fieldlock::history {

/// When a sweep gives up precision for time. The defaults keep any history affordable.
struct SearchLimits {
  /// With more possible sets of links, a file's links become untracked.
  std::size_t max_link_version_count = 512;
  /// The same while many mutations are open, because each set costs each of them time. The whole file then
  /// becomes untracked.
  std::size_t max_contended_link_version_count = 16;
  /// With more executions of one call, the files that it moves become untracked.
  std::size_t max_tracked_execution_count = 2000;
  /// With more executions of one call its path walks are merged, and with still more its search is
  /// incremental.
  std::size_t max_execution_count = 200'000;
  /// If false, the sweep stops where it would need an incremental search.
  bool allows_incremental_search = true;
  bool stops_at_violation = false;
  /// Steps of Execution::take_step_count that all calls together may still take. The sweep stops at zero.
  std::uint64_t remaining_step_count = std::numeric_limits<std::uint64_t>::max();
};

}  // namespace fieldlock::history
