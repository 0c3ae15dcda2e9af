#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string>
#include <tuple>

#include "server/locking/issuer/write_barrier.h"
#include "server/locking/ownership_cache.h"
#include "server/transaction/coordinator.h"
#include "server/transaction/keyed_semaphore.h"

namespace fieldlock {

using LargePlanSemaphore = KeyedSemaphore<std::uint32_t>;
using OrderedSemaphore = KeyedSemaphore<std::tuple<std::uint32_t, InodeId, std::string>>;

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
  /// By uid.
  LargePlanSemaphore large_plans{context.scheduler, options.max_large_plan_cost};
  /// By uid and target.
  OrderedSemaphore ordered_mutations{context.scheduler, options.max_ordered_mutation_count};
};

}  // namespace fieldlock
