#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "server/locking/issuer/write_barrier.h"
#include "server/locking/ownership_cache.h"
#include "server/transaction/coordinator.h"

namespace fieldlock {

/// What the transactions of one shard use of its authority.
struct TransactionEnvironment {
  ServerContext context;
  Router& router;
  OwnershipCache& cache;
  ShardNamespace& space;
  WriteBarrier& barrier;
  Coordinator& coordinator;
  TransactionOptions options;
  /// The last known parents of directories. Without them, a move needs a round trip for each ancestor.
  absl::flat_hash_map<InodeId, InodeId> parent_guesses;
  /// The directories in which the last remote destination of a rename existed. A staged attempt with a wrong
  /// guess costs a commit, so the next one is fetched instead.
  absl::flat_hash_set<InodeId> replacement_directories;
};

}  // namespace fieldlock
