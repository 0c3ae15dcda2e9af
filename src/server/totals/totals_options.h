#pragma once

#include <cstddef>
#include <cstdint>

#include "common/base/clock.h"

namespace fieldlock {

struct TotalsOptions {
  /// The pauses after a report. An idle directory reports at once; these bound the commits of a hot one.
  Duration contribution_report_pause = 50ms;
  Duration totals_report_pause = 20ms;
  /// A directory whose entry is on another shard pauses until its oldest unreported change has this age. The
  /// age includes the levels below, so all these pauses together add at most this much to the lag.
  Duration max_coalescing_delay = 200ms;
  /// A report waits at most this long for the locks of its entry, so that a rollup can continue without it.
  Duration entry_lock_timeout = 250ms;
  /// After this many deferred reports with moves between them, a directory is not renamed until one is
  /// accounted, or for move_suspension_timeout.
  std::uint32_t max_deferral_count = 2;
  Duration move_suspension_timeout = 1s;
  /// A change that has passed through this many reports in a row requests a rollup.
  std::uint32_t max_hop_count = 16;
  /// The pause after a pass of rollups is the longer of these, which bounds their share of the servers' time.
  /// It is the first if the pass had no room for all requests.
  Duration rollup_pause = 200ms;
  Duration rollup_pause_per_directory = 100us;
  std::size_t max_rollup_directory_count = 8192;
  /// Directories in one RollupRequest, which bounds the work that a shard does without yielding.
  std::size_t max_batch_directory_count = 256;
  /// Reports resume by themselves after this time, in case the coordinator of their rollup has failed.
  Duration suspension_timeout = 1500ms;
  std::size_t max_cached_parent_count = 400'000;
  /// Running searches may exceed max_cached_parent_count by this count, which fits the path of one rollup.
  std::size_t max_excess_parent_count = max_rollup_directory_count;
  /// One in this many directories of deep trees is a start point of parallel searches for ancestors.
  std::uint32_t sample_interval = 16;
  /// A search for ancestors starts a scan of all shards after this many reads without a skip pointer.
  std::size_t max_serial_read_count = 64;
  std::size_t scan_page_row_count = 2048;
  /// A scan waits while this many searches run. Skip pointers start as many again.
  std::size_t max_segment_search_count = 512;
};

}  // namespace fieldlock
