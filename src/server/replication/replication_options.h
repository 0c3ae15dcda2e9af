#pragma once

#include <cstddef>

#include "common/base/clock.h"
#include "server/replication/raft/raft_options.h"

namespace fieldlock {

/// See LeaderBalancer.
struct LeaderBalanceOptions {
  /// Frees a directory from one slow server's rate. It is off because a move stops the shard for up to 200
  /// ms. Turn it on if one server's shard loops limit a lasting load. See journal/leader-balance.md.
  bool is_enabled = false;
  /// A shard loop is too slow from this delay, if that is also delay_factor times the median of the other hot
  /// leaders.
  Duration min_delay = 2ms;
  int delay_factor = 3;
  Duration min_overload_duration = 2s;
  /// A server that proposes less in a heartbeat interval has no hot shard.
  std::size_t min_load_bytes = std::size_t{8} << 10U;
  Duration warm_up_timeout = 5s;
  /// A moved shard returns to its preferred leader this long after its load has ended.
  Duration pin_duration = 10s;
};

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
  LeaderBalanceOptions balance;
};

}  // namespace fieldlock
