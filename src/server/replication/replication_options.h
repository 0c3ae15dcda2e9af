#pragma once

#include <cstddef>

#include "common/base/clock.h"
#include "server/replication/raft/raft_options.h"

namespace fieldlock {

struct ReplicationOptions {
  /// A checkpoint starts when the server's committed entries since the last one reach this size, or those
  /// of the shards that it leads a quarter of it.
  std::size_t checkpoint_bytes = std::size_t{48} << 20U;
  /// Checkpointed entries stay in memory up to this total, so that a lagging follower needs no snapshot.
  std::size_t retained_log_bytes = std::size_t{128} << 20U;
  std::size_t snapshot_chunk_bytes = std::size_t{1} << 20U;
  /// Replaces `retained_log_bytes` for the logs from which a follower is catching up. It must hold what those
  /// shards commit while a snapshot is streamed.
  std::size_t recovery_log_bytes = std::size_t{1} << 30U;
  /// A checkpoint also starts this long after the last one, if anything was committed.
  Duration checkpoint_interval = 10s;
  PipelineOptions pipeline;
};

}  // namespace fieldlock
