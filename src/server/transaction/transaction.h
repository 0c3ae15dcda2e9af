#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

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
};

/// Runs one operation atomically, on this shard alone or with two-phase commit.
///
/// It first tries to take all locks at once. After a conflict it releases everything and acquires them in the
/// global order through FIFO queues, which excludes deadlock and starvation. Whenever a client's grant or
/// explicit lock is in the way, it releases everything before it waits.
class Transaction {
 public:
  enum class Acquisition : std::uint8_t { try_first, ordered };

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
  Task<std::optional<LogIndex>> run();
  /// Takes away the grants and explicit locks that conflict with the plan, without applying it.
  Task<> clear_barriers();

 private:
  /// Runs the operation once. Returns whether it had all inputs.
  bool run_plan();
  Task<> fetch_missing();
  /// Returns false, having stopped, if a layout must be fetched while locks are held.
  Task<bool> complete_plan();

  [[nodiscard]] bool is_cancelled() const;
  /// A cancelled attempt yields Vote::conflict.
  Task<Vote> run_attempt();
  Task<Vote> acquire_in_order();
  /// Returns the first lock of the plan that is not held, or the end.
  [[nodiscard]] const LockRequest* find_unheld_lock() const;
  Task<> release_from(LockKey first_key);
  Task<> acquire_run(const LockRequest* first);
  Task<Vote> prepare_participants();
  /// Returns nothing if rows must be loaded first.
  std::optional<Vote> check_local_locks();
  /// Returns whether the participants prepared what the current plan needs.
  [[nodiscard]] bool matches_prepared();
  void decide();
  /// Releases all locks, and aborts unless the transaction was decided.
  void end_attempt();

  /// Returns what `shard` prepares, as bytes that can be compared.
  [[nodiscard]] std::string encode_work(ShardId shard, const RemoteWork& work) const;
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

  // Of the current attempt:
  std::optional<TransactionId> id_;
  absl::btree_map<LockKey, LockMode> remote_locks_;
  absl::btree_set<ShardId> contacted_shards_;
  absl::btree_map<ShardId, std::string> prepared_work_;  ///< From encode_work.
};

}  // namespace fieldlock
