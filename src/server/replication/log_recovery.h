#pragma once

#include <map>
#include <vector>

#include "server/replication/raft/raft_host.h"
#include "server/storage/journal.h"
#include "server/storage/store.h"

namespace fieldlock {

struct RecoveredLogs {
  /// The term, vote and log of each shard that has durable state. A log's base is its stored position.
  std::map<ShardId, RaftState> states;
  /// The shards whose journal entries neither reach nor continue the stored position, so that the journal or
  /// the store is old. Those entries are dropped, and a ResetRecord must precede any further ones.
  std::vector<ShardId> mismatched_shards;
};

[[nodiscard]] RecoveredLogs recover_raft_states(RecoveredJournal journal, const RecoveredStore& store);

}  // namespace fieldlock
