#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <span>

#include "server/transaction/cancellation.h"
#include "server/transaction/remote_inputs.h"

namespace fieldlock {

/// An operation that a Transaction runs.
class Plannable {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~Plannable() = default;
  /// See Planner. The last call before Transaction::run ends is the one that takes effect.
  virtual void plan(Planner& planner) = 0;
  /// Runs in ordered acquisition when all locks of the plan are held. Returns true if it read something, so
  /// that the plan must be made again; otherwise it must not suspend.
  virtual Task<bool> read_under_locks() { co_return false; }
  /// The locks under which read_under_locks ran may have been released.
  virtual void forget_reads() {}

  struct Outcome {
    const Mutation* mutation = nullptr;
    MutationResult result;
  };
  /// Returns the successful mutation that the last plan executes, if there is one. Such a plan can be staged.
  [[nodiscard]] virtual std::optional<Outcome> get_outcome() const { return std::nullopt; }
};

/// Runs one operation atomically, on this shard alone or with two-phase commit. A mutation that consists of
/// steps is staged: this shard journals its share together with the participants, which commits it in one
/// round. A busy shard stages an unlink first, and then lets the shard of the inode decide it as the last
/// agent. Any other plan runs again after the participants have prepared, and commits with the decision.
///
/// It first tries to take all locks at once. After a conflict it releases everything and acquires them in the
/// global order through FIFO queues, which excludes deadlock and starvation. Whenever a client's grant or
/// explicit lock is in the way, it releases everything before it waits. It drops the rows of its plan before
/// each wait, and takes a turn of the PlanAdmission afterwards, unless its participants are prepared.
class Transaction {
 public:
  enum class Acquisition : std::uint8_t { try_first, ordered };
  /// What run does when other transactions are in the way.
  enum class Contention : std::uint8_t { wait, stop };

  Transaction(TransactionEnvironment& environment, Plannable& operation, ClientId client,
              Cancellation& cancellation)
      : Transaction(environment, operation, client) {
    cancellation_ = &cancellation;
  }
  Transaction(TransactionEnvironment& environment, Plannable& operation, ClientId client,
              Acquisition acquisition = Acquisition::try_first);

  /// Ends, without suspension, after the plan's local writes have started a change of the state. Returns the
  /// index that must be readable before a result that changed nothing is revealed.
  ///
  /// Returns nothing, having changed nothing, if the cancellation is due before an attempt has its locks. An
  /// attempt that has begun to prepare runs to its end.
  ///
  /// With Contention::stop it also returns nothing in place of an ordered acquisition, with which the next
  /// call then starts.
  Task<std::optional<LogIndex>> run(Contention contention = Contention::wait);
  /// Returns whether the operation and its result are durable already, without the change that run started.
  [[nodiscard]] bool is_committed() const { return is_committed_; }
  /// Lets each try wait in the queues of `locks`, which are ascending, local and outlive the transaction.
  void set_queued_locks(std::span<const LockRequest> locks) { queued_locks_ = locks; }
  /// Applies the limits on the transactions of one user. `mutation` must outlive the transaction.
  void set_mutation(const Mutation& mutation) { mutation_ = &mutation; }
  /// Cancels the transaction when it has waited `timeout` for clients.
  void set_recall_timeout(Duration timeout) { recall_timeout_ = timeout; }
  /// Takes away the grants and explicit locks that conflict with the plan, without applying it.
  Task<> clear_barriers();

 private:
  /// What one participant has validated and journaled.
  struct PreparedShare {
    RemoteWork work;
    std::vector<LockRequest> locks;
  };

  /// Returns whether another try follows the refused attempt number `attempt_count`.
  [[nodiscard]] bool may_try_again(Vote vote, std::size_t attempt_count, Contention contention) const;
  /// Runs the operation once. Returns whether it had all inputs.
  bool run_plan(PlanPurpose purpose = PlanPurpose::commit);
  Task<> fetch_missing();
  /// Returns false, having stopped, if a layout must be fetched while locks are held.
  Task<bool> complete_plan();
  /// Makes the plan whose keys are to be recalled, from facts that the other shards have confirmed.
  Task<> make_validated_plan();
  /// Reads the remote facts of the plan, and returns whether all were right.
  Task<bool> validate_facts();

  [[nodiscard]] bool is_cancelled() const;
  /// Returns whether the next attempt of the plan exceeds the limits on one user without a further permit.
  [[nodiscard]] bool needs_large_plan_permit() const;
  [[nodiscard]] bool needs_ordered_permit() const;
  /// Drops the plan, and waits for one of those permits.
  Task<> acquire_permit();
  void release_permits();
  /// Reserves the charges of the plan, or lets the next plan fail.
  Task<> wait_for_allowance();
  /// A cancelled attempt yields Vote::conflict.
  Task<Vote> run_attempt();
  Task<Vote> acquire_in_order();
  /// Returns the first lock of the plan that is not held, or the end.
  [[nodiscard]] const LockRequest* find_unheld_lock() const;
  Task<> release_from(LockKey first_key);
  Task<> acquire_run(const LockRequest* first);
  /// `conditions` are those of a staged transaction.
  Task<Vote> prepare_participants(std::vector<OwnershipCondition> conditions = {});
  /// Returns the outcome of the plan if it can be staged.
  [[nodiscard]] std::optional<Plannable::Outcome> find_stageable_outcome();
  /// Returns the inode whose first link the plan unlinks, if its shard should be the last agent; else zero.
  [[nodiscard]] InodeId find_last_agent_inode();
  /// Yields Vote::prepared when the transaction is committed, with its local steps applied to the workspace.
  Task<Vote> stage_and_commit(Plannable::Outcome outcome);
  /// Returns nothing if rows must be loaded first.
  std::optional<Vote> check_local_locks();
  /// Returns whether the participants prepared what the current plan needs.
  [[nodiscard]] bool matches_prepared();
  void decide();
  /// Releases all locks, and aborts unless the transaction was decided.
  void end_attempt();

  const TransactionId& get_id();

  TransactionEnvironment& environment_;
  Plannable& operation_;
  ClientId client_;
  Acquisition acquisition_;
  Cancellation default_cancellation_;  ///< Never due.
  Cancellation* cancellation_ = &default_cancellation_;
  TimePoint start_time_;
  RemoteInputs inputs_;
  LockOwner local_locks_;
  std::int64_t time_ns_ = 0;
  Planner plan_;
  bool has_queued_ = false;
  bool has_cleared_barriers_ = false;
  /// The last local conflict was only with a waiting chmod or chown, which a batch would not avoid.
  bool is_behind_ownership_writer_ = false;
  bool may_stage_ = true;
  bool may_use_last_agent_ = true;  ///< A refusal by a last agent costs two commits, so it is asked once.
  bool is_committed_ = false;
  std::span<const LockRequest> queued_locks_;
  std::optional<Duration> recall_timeout_;
  const Mutation* mutation_ = nullptr;
  // They are acquired in this order, without locks, and not held while waiting for a client.
  std::optional<LargePlanSemaphore::Permit> large_plan_permit_;
  std::optional<OrderedSemaphore::Permit> ordered_permit_;
  QuotaAllowances::Reservation allowance_{environment_.space.allowances};

  // Of the current attempt:
  bool lacks_allowance_ = false;
  std::optional<TransactionId> id_;
  absl::btree_map<LockKey, LockMode> remote_locks_;
  absl::btree_set<ShardId> contacted_shards_;
  absl::btree_map<ShardId, PreparedShare> prepared_work_;  ///< Empty if the attempt is staged.
  bool has_last_agent_ = false;
  bool predates_recovery_ = false;  ///< It was staged before the grants of earlier authorities were known.
};

}  // namespace fieldlock
