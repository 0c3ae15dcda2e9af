#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "server/mesh/routing/router.h"
#include "server/namespace/rows.h"
#include "server/namespace/shard_namespace.h"
#include "server/transaction/transaction_options.h"

namespace fieldlock {

/// Assigns ids to the transactions that one shard coordinates, and journals and delivers their decisions.
///
/// A transaction is committed once its decision is durable. A staged one is committed earlier: once its
/// staged row and the rows of all its participants are durable. A participant keeps its row until the
/// decision is durable, so a successor can tell. A transaction that is neither running, staged nor decided
/// has aborted, unless its last agent has applied it; that participant has nothing left to ask about.
class Coordinator {
 public:
  Coordinator(ServerContext context, Router& router, ShardNamespace& space,
              const TransactionOptions& options = {})
      : context_(context), router_(router), space_(space), options_(options) {}

  [[nodiscard]] TransactionId begin();
  /// Starts a change of the state with the coordinator's own share of `id`. The future is set at its commit.
  [[nodiscard]] Future<> stage_transaction(const TransactionId& id, const PreparedRow& row);
  /// Ends when no successor can commit the staged transaction `id`. Until then it must keep all its locks.
  Task<> unstage_transaction(TransactionId id);
  /// Adds the erasure of the staged row to the current change of the state, which applies the steps of `id`.
  /// Its last agent has committed.
  void finish_staged(const TransactionId& id);
  /// Ends a running transaction that is not staged, without a commit.
  void abort(const TransactionId& id);
  /// Releases the locks of `id` on `shard`, which has no step to apply.
  void release(const TransactionId& id, ShardId shard);
  /// Adds the decision to the current change of the state, and delivers it once that has committed. With
  /// `is_deferrable`, the delivery may wait for other decisions.
  void commit(const TransactionId& id, std::vector<ShardId> participants, bool is_deferrable = false);
  /// Takes over a commit that an earlier authority decided.
  void restore(const TransactionId& id, const std::vector<ShardId>& participants);
  /// Decides a transaction that an earlier authority staged. This shard's Participant holds its local share.
  /// It follows the calls of restore.
  void restore_staged(const TransactionId& id, CommitCondition condition);

  /// Returns a future for each unlink in `directory` that its last agent may have applied by now. It is set
  /// when this shard has applied or aborted the unlink.
  [[nodiscard]] std::vector<Future<>> watch_last_agent_unlinks(InodeId directory);

  Task<Decision> handle(DecisionRequest request);
  [[nodiscard]] std::size_t get_running_count() const { return running_.size(); }
  [[nodiscard]] bool is_idle() const {
    return running_.empty() && delivered_.empty() && undelivered_counts_.empty() &&
           tasks_.get_task_count() == 0;
  }

 private:
  enum class Phase : std::uint8_t { started, staged, decision_proposed };

  struct ProposedDecision {
    TransactionId id;
    std::vector<ShardId> participants;
    LogIndex index = 0;
    bool is_deferrable = false;
  };

  /// The durable commits that wait for one FinishRequest.
  struct Outbox {
    std::vector<TransactionId> transactions;
    Timer timer;
  };

  /// A staged transaction that its last agent decides.
  struct LastAgentUnlink {
    LogIndex stage_index = 0;
    WaitQueue waiters;
  };

  void end_last_agent_unlink(const TransactionId& id);
  /// Sends the decisions up to the entry `index`, once that has committed.
  Task<> publish_decisions(LogIndex index);
  void flush_outbox(ShardId shard);
  void start_restored_delivery(const TransactionId& id, const std::vector<ShardId>& participants);
  Task<> deliver_decision(ShardId shard, FinishRequest request);
  void erase_delivered_decisions();
  Task<> resolve_staged(TransactionId id, CommitCondition condition);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  TransactionOptions options_;
  std::uint64_t transaction_count_ = 0;
  /// By number, in this term, until the decision has committed.
  absl::flat_hash_map<std::uint64_t, Phase> running_;
  std::map<std::pair<InodeId, TransactionId>, LastAgentUnlink> last_agent_unlinks_;  ///< By directory.
  std::map<TransactionId, InodeId> last_agent_directories_;
  std::set<TransactionId> resolving_;  ///< Staged in an earlier term, until the outcome is durable.
  std::deque<ProposedDecision> proposed_;
  std::map<ShardId, Outbox> outboxes_;
  /// For each durable commit, the number of participants that are not known to have applied it.
  absl::btree_map<TransactionId, std::size_t> undelivered_counts_;
  std::vector<TransactionId> delivered_;  ///< Their decisions are still stored.
  Timer erasure_timer_;
  TaskScope tasks_;
};

}  // namespace fieldlock
