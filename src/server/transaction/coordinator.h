#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <vector>

#include "server/mesh/routing/router.h"
#include "server/namespace/shard_namespace.h"

namespace fieldlock {

/// Assigns ids to the transactions that one shard coordinates, and journals and delivers their decisions.
/// Only commits are journaled; a transaction that is neither running nor journaled has aborted.
class Coordinator {
 public:
  Coordinator(ServerContext context, Router& router, ShardNamespace& space)
      : context_(context), router_(router), space_(space) {}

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

 private:
  Task<> deliver_commit(TransactionId id, std::vector<ShardId> participants, LogIndex index);
  Task<> deliver_abort(TransactionId id, ShardId shard);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  std::uint64_t transaction_count_ = 0;
  absl::flat_hash_set<std::uint64_t> running_;  ///< Numbers, in this term, until the decision has committed.
  std::set<TransactionId> committed_;
  TaskScope tasks_;
};

}  // namespace fieldlock
