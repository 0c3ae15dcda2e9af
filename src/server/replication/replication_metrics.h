#pragma once

#include <map>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

struct ReplicationMetrics {
  Duration sync_age{};  ///< Of the journal sync in flight; 0 without one.
  std::size_t uncheckpointed_bytes = 0;
  std::uint32_t leaderless_shard_count = 0;  ///< Among those of which this server has a replica.
  /// Of the shards that this server leads: the age of an entry that is not committed; 0 without one.
  std::map<ShardId, Duration> commit_ages;
  /// The committed entries of those shards that each follower is not known to hold.
  std::map<ServerId, LogIndex> follower_lags;
  std::uint64_t retained_log_bytes = 0;      ///< On the disk.
  Duration read_latency{};                   ///< See Store::take_read_latency.
  std::map<ServerId, Duration> round_trips;  ///< To the peers that are heard.
};

}  // namespace fieldlock
