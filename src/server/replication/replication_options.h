#pragma once

#include <cstddef>

#include "common/base/clock.h"
#include "server/replication/raft/raft_options.h"

namespace fieldlock {

/// See HealthMonitor.
struct HealthOptions {
  /// No peer is slow below this mean round trip, or below 0.4 times this for a disk read and 40 times this
  /// for a journal sync. With 0, no peer is slow at all.
  Duration slow_round_trip = 25ms;
  /// Latencies are averaged over periods of this length.
  Duration period = 1s;
  /// A degraded server returns when it has not been slow for its probation, which doubles at each relapse.
  Duration min_probation = 10s;
  Duration max_probation = 640s;
};

struct ReplicationOptions {
  /// A checkpoint starts when the server's committed entries since the last one reach this size, or those
  /// of the shards that it leads a quarter of it.
  std::size_t checkpoint_bytes = std::size_t{48} << 20U;
  /// Checkpointed entries that some voter lacks stay in memory up to this total. Older ones go to the disk.
  std::size_t retained_log_bytes = std::size_t{128} << 20U;
  std::size_t snapshot_chunk_bytes = std::size_t{1} << 20U;
  /// Replaces `retained_log_bytes` for the logs from which a follower is catching up.
  std::size_t recovery_log_bytes = std::size_t{1} << 30U;
  /// See RetainedLog.
  std::uint32_t retained_log_percent = 25;
  /// A checkpoint also starts this long after the last one, if anything was committed.
  Duration checkpoint_interval = 10s;
  PipelineOptions pipeline;
  HealthOptions health;
};

}  // namespace fieldlock
