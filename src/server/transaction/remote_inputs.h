#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <utility>
#include <vector>

#include "server/namespace/planner.h"
#include "server/transaction/transaction_environment.h"

namespace fieldlock {

/// Remembers what one operation has learned from other shards, and fetches what its plan lacks.
class RemoteInputs : public PlanInputs {
 public:
  explicit RemoteInputs(TransactionEnvironment& environment) : environment_(environment) {}

  const AnyFact* find_fact(ShardId shard, const Query& query, bool has_guess) override;
  [[nodiscard]] std::optional<InodeId> find_parent_guess(InodeId directory) const override;
  std::optional<ShardId> find_name_shard(InodeId directory, std::uint64_t name_hash) override;
  void invalidate_layout(InodeId directory) override;
  CacheLookup find_cached_ownership(InodeId directory) override;
  void require_exact_ownership() override;
  [[nodiscard]] bool is_refused(const QuotaCharges& charges) const override {
    return charges == refused_charges_;
  }
  std::uint64_t get_allocated_number() override;
  [[nodiscard]] std::size_t get_restart_count() const override { return restart_count_; }

  void record_refusal(const QuotaCharges& charges) { refused_charges_ = charges; }
  void count_restart() { ++restart_count_; }
  /// Empty `facts` change nothing.
  void learn(ShardId shard, const std::vector<Query>& queries, Facts facts);

  /// Forgets what earlier runs of the plan lacked.
  void begin_run();
  [[nodiscard]] bool is_complete() const override {
    return missing_facts_.empty() && !missing_ownership_ && !missing_layout_;
  }
  /// Returns whether the last run showed a name to be elsewhere. Its layout may be locked by a split.
  [[nodiscard]] bool needs_layout() const { return missing_layout_.has_value(); }
  Task<> fetch_missing(TransactionId transaction);
  /// Returns what the last run, on behalf of `credentials`, relied on of the cached values.
  [[nodiscard]] std::vector<OwnershipCondition> make_conditions(const Credentials& credentials) const;

 private:
  /// Returns `query` if it asks for the name that find_name_shard has located.
  [[nodiscard]] const NameQuery* get_destination_query(const Query& query) const {
    return name_shard_ ? std::get_if<NameQuery>(&query) : nullptr;
  }
  Task<> fetch_layout(InodeId directory);
  /// Fetches the unknown ancestors above the parent of `directory`, which must be known. The plan would
  /// otherwise run again for each of them, in quadratic time.
  Task<> fetch_ancestors(InodeId directory, TransactionId transaction);

  TransactionEnvironment& environment_;
  absl::btree_map<std::pair<ShardId, Query>, AnyFact> facts_;
  std::optional<ShardId> name_shard_;  ///< An operation has at most one name besides its target.
  std::size_t layout_fetch_count_ = 0;
  std::vector<InodeId> fetched_directories_;  ///< Their ownership was fetched for this operation.
  std::vector<InodeId> uncacheable_directories_;
  std::optional<NumberAllocator::PendingValue> allocated_number_;
  std::size_t restart_count_ = 0;
  QuotaCharges refused_charges_;

  absl::btree_map<ShardId, std::vector<Query>> missing_facts_;
  absl::InlinedVector<std::pair<InodeId, OwnershipGroup>, 2> used_ownerships_;
  std::optional<InodeId> missing_ownership_;
  std::optional<InodeId> bounded_directory_;  ///< This run used a lower bound of its ownership.
  bool needs_exact_ownership_ = false;
  std::optional<InodeId> missing_layout_;
};

}  // namespace fieldlock
