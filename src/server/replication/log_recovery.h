#pragma once

#include <map>

#include "server/replication/raft/raft_host.h"
#include "server/storage/journal.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Returns the term, vote and log of each shard that has durable state. Each log's base is the shard's stored
/// position; entries that do not continue that position are dropped.
[[nodiscard]] std::map<ShardId, RaftState> recover_raft_states(RecoveredJournal journal,
                                                               const RecoveredStore& store);

}  // namespace fieldlock
