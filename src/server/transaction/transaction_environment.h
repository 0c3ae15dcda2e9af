#pragma once

#include <absl/container/flat_hash_map.h>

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
  /// The last known parents of directories. Without them, a move needs a round trip for each ancestor.
  absl::flat_hash_map<InodeId, InodeId> parent_guesses;
};

}  // namespace fieldlock
