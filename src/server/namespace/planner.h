#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "server/namespace/queries.h"
#include "server/namespace/step_applier.h"

namespace fieldlock {

/// What a plan needs from a shard other than the coordinator's.
struct RemoteWork {
  std::vector<Query> queries;
  Facts expected;
  std::vector<Step> steps;
  bool operator==(const RemoteWork&) const = default;
};

/// What a transaction has learned from elsewhere. Facts are unvalidated until the participants prepare.
class PlanInputs {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~PlanInputs() = default;
  /// Returns the last known answer to `query`. Else the transaction fetches it, unless there is a guess.
  [[nodiscard]] virtual const AnyFact* find_fact(ShardId shard, const Query& query, bool has_guess) = 0;
  /// Returns the parent that an earlier transaction found for `directory`, as a guess for a ParentQuery.
  [[nodiscard]] virtual std::optional<InodeId> find_parent_guess(InodeId directory) const = 0;
  /// Returns the shard that should own the name; the transaction fetches the layout if it is unknown.
  [[nodiscard]] virtual std::optional<ShardId> find_name_shard(InodeId directory,
                                                               std::uint64_t name_hash) = 0;
  /// The name is not where find_name_shard said.
  virtual void invalidate_layout(InodeId directory) = 0;

  struct CacheLookup {
    std::optional<OwnershipGroup> ownership;
    bool is_unavailable = false;  ///< A request for the cached value yielded none.
  };
  /// Returns this server's cached value; the transaction requests it if that has not been tried.
  [[nodiscard]] virtual CacheLookup find_cached_ownership(InodeId directory) = 0;

  /// The plan was denied access. If a cached value was only a lower bound, the transaction requests its
  /// value.
  virtual void require_exact_ownership() = 0;

  /// Returns whether the transaction has found that `charges` exceed the limit of a quota.
  [[nodiscard]] virtual bool is_refused(const QuotaCharges& /*charges*/) const { return false; }

  /// Returns the same fresh number at every call.
  [[nodiscard]] virtual std::uint64_t get_allocated_number() = 0;
  /// Returns how often the transaction had to give up locks.
  [[nodiscard]] virtual std::size_t get_restart_count() const = 0;
  /// Returns whether this run of the plan has had all its inputs so far.
  [[nodiscard]] virtual bool is_complete() const = 0;
};

/// Collects the plan of one operation: its locks, the facts that it relies on, and its steps.
///
/// An operation is a deterministic function of this interface, which runs again whenever an input changes.
/// An unknown input reads as a default value and discards the run. An operation may also write local rows
/// straight into the workspace. Unless it does, its locks must keep its local facts valid until the commit.
class Planner {
 public:
  using Locks = absl::InlinedVector<LockRequest, 8>;

  Planner(ShardNamespace& space, PlanInputs& inputs, const LockOwner& owner, std::int64_t time_ns,
          PlanPurpose purpose = PlanPurpose::commit)
      : workspace_(space), inputs_(&inputs), owner_(&owner), time_ns_(time_ns), purpose_(purpose) {}

  [[nodiscard]] ShardId get_shard() const { return workspace_.get_namespace().shard; }
  [[nodiscard]] const ClusterMap& get_cluster_map() const { return workspace_.get_namespace().cluster_map; }
  [[nodiscard]] std::int64_t get_time_ns() const { return time_ns_; }
  [[nodiscard]] Workspace& get_workspace() { return workspace_; }
  [[nodiscard]] PlanInputs& get_inputs() { return *inputs_; }

  /// Requests on one key combine into the strongest.
  void lock(const LockKey& key, LockMode mode, LockIntent intent = LockIntent::none,
            PriorValue prior_value = PriorValue::unknown);

  /// Describes the write of a directory's ownership under the lock `key`, which the plan has requested.
  void keep_permissions(const LockKey& key, KeptPermissions kept_permissions);

  /// A `guess` that is usually right saves the round trip that would fetch a remote fact.
  template <class TypedQuery, class Fact = typename TypedQuery::Fact>
  [[nodiscard]] Fact read(ShardId shard, TypedQuery query,
                          std::optional<std::type_identity_t<Fact>> guess = {}) {
    if (shard == get_shard()) return QueryEvaluator{workspace_, owner_, purpose_}(query);
    RemoteWork& work = remote_work_[shard];
    const AnyFact* known =
        inputs_->find_fact(shard, work.queries.emplace_back(std::move(query)), guess.has_value());
    Fact fact = known != nullptr ? std::get<Fact>(*known) : guess.value_or(Fact{});
    work.expected.values.emplace_back(fact);
    return fact;
  }

  void add_step(ShardId shard, Step step);
  /// The transaction takes the sums of these from the shard's allowances. No sum may end up negative.
  void add_quota_charge(QuotaId quota, const Usage& amount);
  [[nodiscard]] const QuotaCharges& get_quota_charges() const { return quota_charges_; }
  /// Drops all steps and writes, and keeps the locks and facts, which justify an error.
  void discard_changes();
  /// Applies the steps of this shard to the workspace. All locks must be held and all facts valid.
  void apply_local_steps();

  /// Drops everything that was planned.
  void reset_plan() { *this = Planner{workspace_.get_namespace(), *inputs_, *owner_, time_ns_, purpose_}; }

  /// Returns the work units of the locks, participants and new fragments.
  [[nodiscard]] std::size_t estimate_cost() const;
  [[nodiscard]] std::span<const Step> get_local_steps() const { return local_steps_; }
  /// Returns the locks in the global order.
  [[nodiscard]] const Locks& get_locks() const { return locks_; }
  [[nodiscard]] Locks get_locks(ShardId shard) const;
  [[nodiscard]] bool has_remote_work() const { return !remote_work_.empty(); }
  /// Has an element for each other shard that the plan involves.
  [[nodiscard]] absl::btree_map<ShardId, RemoteWork>& get_remote_work() { return remote_work_; }

 private:
  Workspace workspace_;
  PlanInputs* inputs_;
  const LockOwner* owner_;
  std::int64_t time_ns_;
  PlanPurpose purpose_;
  Locks locks_;
  absl::btree_map<ShardId, RemoteWork> remote_work_;
  absl::InlinedVector<Step, 2> local_steps_;
  QuotaCharges quota_charges_;
};

}  // namespace fieldlock
