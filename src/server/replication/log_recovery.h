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

/// Release 0.1.0 could log an entry that exceeds a frame. If the group has several voters, neither it nor a
/// later one has committed, and this drops them.
void drop_unsendable_entries(RaftLog& log, const RaftConfiguration& configuration);

}  // namespace fieldlock
