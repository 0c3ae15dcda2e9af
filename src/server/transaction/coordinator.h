#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <vector>

#include "server/mesh/routing/ownership_replicas.h"
#include "server/mesh/routing/router.h"
#include "server/transaction/write_barrier.h"

namespace fieldlock {

/// What the transactions that one shard coordinates share: their ids, and the delivery of their decisions.
/// Only commits are journaled; a transaction that is neither running nor journaled has aborted.
class Coordinator {
 public:
  Coordinator(ServerContext server_context, Router& shard_router, OwnershipReplicas& ownership_replicas,
              ShardNamespace& shard_namespace, WriteBarrier& write_barrier)
      : context(server_context),
        router(shard_router),
        replicas(ownership_replicas),
        space(shard_namespace),
        barrier(write_barrier) {}

  [[nodiscard]] TransactionId begin();
  /// Ends a running transaction without a commit.
  void abort(const TransactionId& id);
  /// Releases the locks of `id` on `shard`, which has no step to apply.
  void release(const TransactionId& id, ShardId shard);
  /// Adds the decision to the current change of the state, and delivers it once that has committed.
  void commit(const TransactionId& id, std::vector<ShardId> participants);
  /// Takes over a commit that an earlier authority decided.
  void restore(const TransactionId& id, std::vector<ShardId> participants);

  Task<Decision> handle(DecisionRequest request);
  [[nodiscard]] bool is_idle() const { return running_.empty() && tasks_.get_task_count() == 0; }

  ServerContext context;
  Router& router;
  OwnershipReplicas& replicas;
  ShardNamespace& space;
  WriteBarrier& barrier;
  /// The last known parents of directories. Without them, a move needs a round trip for each ancestor.
  absl::flat_hash_map<InodeId, InodeId> parent_guesses;

 private:
  Task<> deliver_commit(TransactionId id, std::vector<ShardId> participants, LogIndex index);
  Task<> deliver_abort(TransactionId id, ShardId shard);

  std::uint64_t transaction_count_ = 0;
  absl::flat_hash_set<std::uint64_t> running_;  ///< Numbers, in this term, until the decision has committed.
  std::set<TransactionId> committed_;
  TaskScope tasks_;
};

}  // namespace fieldlock
