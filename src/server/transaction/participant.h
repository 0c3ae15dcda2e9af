#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>

#include "server/locking/issuer/write_barrier.h"
#include "server/locking/ownership_cache.h"
#include "server/mesh/routing/router.h"
#include "server/transaction/prepared_counts.h"
#include "server/transaction/transaction_options.h"

namespace fieldlock {

/// One shard's role in the transactions that other shards coordinate. Every request may arrive more than
/// once.
class Participant {
 public:
  Participant(ServerContext context, Router& router, ShardNamespace& space, WriteBarrier& barrier,
              OwnershipCache& cache, const TransactionOptions& options = {})
      : context_(context),
        router_(router),
        space_(space),
        barrier_(barrier),
        cache_(cache),
        options_(options) {}

  /// Takes over a transaction that an earlier authority prepared.
  void restore(const TransactionId& id, PreparedWork work);
  /// Refuses the prepares of `coordinator` up to `term`.
  void end_term(ShardId coordinator, Term term);
  /// Without inquiries, a restored transaction finishes only at a request.
  void set_inquiries_enabled(bool is_enabled) { are_inquiries_enabled_ = is_enabled; }
  [[nodiscard]] bool is_idle() const { return branches_.empty(); }
  /// See PreparedCounts for these two.
  [[nodiscard]] std::vector<ShardId> list_prepared_contributors(InodeId directory) const {
    return counts_.list_contributors(directory);
  }
  Task<> wait_for_acknowledged_changes(InodeId directory) {
    return counts_.wait_for_acknowledged_changes(directory);
  }
  /// Ends when the transactions that are prepared now have been applied or aborted.
  Task<> wait_for_prepared_branches();

  Task<Completion> handle(RecallRequest request);
  Task<Facts> handle(ValidateRequest request);
  Task<Facts> handle(AcquireRequest request);
  Task<PrepareResult> handle(PrepareRequest request);
  Task<PrepareResult> handle(ResolveRequest request);
  Task<Completion> handle(FinishRequest request);

 private:
  std::shared_ptr<Branch> get_branch(const TransactionId& id);
  /// Does nothing if `branch` has ended, since `id` may have a later one.
  void end_branch(const TransactionId& id, Branch& branch);
  [[nodiscard]] bool has_term_ended(const TransactionId& id) const;
  /// Applies `request` or refuses it. No copy of it that has arrived can apply afterwards.
  Task<PrepareResult> decide_as_last_agent(const PrepareRequest& request, Branch& branch);
  PrepareResult vote(Workspace& workspace, const Branch& branch, const PrepareRequest& request) const;
  /// Requests the ownership of `directory`. The wait is bounded, because the read may itself wait for a
  /// transaction that waits for this one.
  Task<> wait_for_ownership(InodeId directory);
  Task<> fetch_ownership(InodeId directory, Future<> fetched);
  void hold_prepared(const TransactionId& id, const std::shared_ptr<Branch>& branch, PreparedWork work);
  Task<> finish(TransactionId id, Decision decision);
  /// It is idempotent, so the next authority can start again.
  Task<> install_results(const ResultHandover& handover);
  /// Asks about the transactions that have lasted long, whose coordinator may have failed.
  void start_inquiries();
  Task<> inquire(TransactionId id, std::shared_ptr<Branch> branch);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  WriteBarrier& barrier_;
  OwnershipCache& cache_;
  TransactionOptions options_;
  absl::btree_map<TransactionId, std::shared_ptr<Branch>> branches_;
  PreparedCounts counts_{context_, router_, space_.state, options_.gather_inquiry_delay};
  /// The latest term of each coordinator whose transactions a successor has resolved or delivered. A delayed
  /// PrepareRequest could otherwise prepare an applied transaction again, or commit an aborted one.
  std::map<ShardId, Term> ended_terms_;
  bool are_inquiries_enabled_ = true;
  Timer inquiry_timer_;
  TaskScope tasks_;
};

}  // namespace fieldlock
