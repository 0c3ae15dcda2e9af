#pragma once

#include <cstddef>
#include <cstdint>

#include "common/base/clock.h"

namespace fieldlock {

struct TotalsOptions {
  /// The pauses after a report. An idle directory reports at once; these bound the commits of a hot one.
  Duration contribution_report_pause = 50ms;
  Duration totals_report_pause = 20ms;
  /// A change that has passed through this many reports in a row requests a rollup.
  std::uint32_t max_hop_count = 16;
  Duration rollup_pause = 100ms;
  std::size_t max_rollup_directory_count = 8192;
  /// Directories in one RollupRequest, which bounds the work that a shard does without yielding.
  std::size_t max_batch_directory_count = 256;
  /// Reports resume by themselves after this time, in case the coordinator of their rollup has failed.
  Duration suspension_timeout = 1500ms;
  std::size_t max_cached_parent_count = 400'000;
  /// One in this many directories of deep trees is a start point of parallel searches for ancestors.
  std::uint32_t sample_interval = 16;
};

}  // namespace fieldlock
