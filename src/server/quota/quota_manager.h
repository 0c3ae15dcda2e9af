#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <vector>

#include "server/transaction/transaction_environment.h"

namespace fieldlock {

/// Stores the definitions of all quotas, and runs the rounds that distribute their allowances. It keeps no
/// account of what it has granted: each round asks all shards. Only the authority of quota_manager_shard has
/// one.
class QuotaManager {
 public:
  explicit QuotaManager(TransactionEnvironment& environment);

  void restore_row(const KeyValue& row);
  /// Continues the creations and removals of an earlier authority.
  void start_tasks();
  [[nodiscard]] bool is_idle() const { return tasks_.get_task_count() == 0; }

  Task<Status> handle(QuotaChange change);
  Task<std::vector<QuotaDefinition>> handle(DefinitionsRead read);
  Task<std::vector<QuotaAmount>> handle(AllowanceRequest request);

 private:
  struct ManagedQuota {
    QuotaDefinition definition;
    bool has_unmet_need = false;  ///< In its latest round, so the next one recalls all allowances.
  };
  /// One round serves all quotas that were requested before its start.
  struct Round {
    /// With what remains of the limits, once the round has ended. Removed quotas then have no value.
    absl::btree_map<QuotaId, std::optional<Usage>> remainders;
    absl::btree_set<QuotaId> totally_recalled_quotas;
    bool is_applied = false;  ///< All shards have applied their grants.
    WaitQueue waiters;
  };

  /// Ignores removed quotas.
  [[nodiscard]] QuotaDefinition* find_definition(InodeId directory);
  [[nodiscard]] bool has_state(QuotaId quota, QuotaState state) const;
  /// Journals the change and its id together.
  [[nodiscard]] Status apply_change(const QuotaChange& change);
  void store_definition(const QuotaDefinition& definition);
  Task<> create_quota(QuotaId quota, InodeId directory);
  Task<> remove_quota(QuotaId quota);

  /// Yields a round for `quotas` that has started after this call.
  Task<std::shared_ptr<const Round>> wait_for_round(QuotaIds quotas);
  /// Ends when all shards know whether `quota` exists, and hold no allowance from before this call.
  Task<> synchronize_shards(QuotaId quota);
  Task<> run_rounds();
  Task<> run_round(Round& round);

  TransactionEnvironment& environment_;
  ShardState& state_ = environment_.space.state;
  Scheduler& scheduler_ = environment_.context.scheduler;
  absl::btree_map<QuotaId, ManagedQuota> quotas_;
  std::vector<std::uint64_t> change_ids_;  ///< Of the latest changes, by slot.
  std::uint64_t change_count_ = 0;
  WaitQueue state_waiters_;
  std::shared_ptr<Round> next_round_;
  bool is_running_rounds_ = false;
  TimePoint earliest_round_time_;
  TaskScope tasks_;
};

}  // namespace fieldlock
