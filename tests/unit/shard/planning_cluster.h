#pragma once

#include <deque>

#include "server/namespace/mutation_planner.h"
#include "server/namespace/step_applier.h"
#include "unit/shard/test_shard.h"

namespace fieldlock {

/// Four shards whose plans read each other's state directly, and take effect without messages or locks.
class PlanningCluster : public PlanInputs {
 public:
  struct Plan {
    MutationResult result;
    std::vector<LockRequest> locks;        ///< Without their prior values.
    std::vector<PriorValue> prior_values;  ///< Those that are known, in the order of the locks.
  };

  PlanningCluster() {
    for (std::uint32_t shard = 0; shard < cluster_map_.shard_count; ++shard)
      shards_.emplace_back(scheduler_, cluster_map_, static_cast<ShardId>(shard));
    create_directory_rows(root_inode, {root_inode, {}}, ShardId{0}, 0777);
  }

  /// Creates a directory whose inode is on `home`, and whose only fragment is on `fragment_shard`.
  InodeId add_directory(const Target& name, ShardId home, ShardId fragment_shard, std::uint16_t mode = 0777) {
    const InodeId directory = make_inode_id(home, home, ++allocated_number_);
    create_directory_rows(directory, name, fragment_shard, mode);
    apply_step(get_shard(name), PutEntryStep{name.inode, name.name, {directory, FileType::directory}});
    return directory;
  }

  /// Plans `operation` on the shard that owns `target`, and applies it.
  Plan execute(const Target& target, const Operation& operation) {
    ++allocated_number_;
    const Mutation mutation{.client = ClientId{1},
                            .sequence = sequence,
                            .credentials = credentials,
                            .target = target,
                            .operation = operation};
    ShardNamespace& space = get_namespace(get_shard(target));
    const LockOwner owner{space.locks};
    Planner planner{space, *this, owner, 0};
    const MutationResult result = MutationPlanner{planner, mutation, staged_publication}.plan().value();
    planner.apply_local_steps();
    planner.get_workspace().commit();
    for (const auto& [shard, work] : planner.get_remote_work()) {
      for (const Step& step : work.steps) apply_step(shard, step);
    }
    Plan finished{result, {planner.get_locks().begin(), planner.get_locks().end()}};
    for (LockRequest& lock : finished.locks) {
      if (lock.prior_value != PriorValue::unknown)
        finished.prior_values.push_back(std::exchange(lock.prior_value, PriorValue::unknown));
    }
    return finished;
  }

  ShardId get_shard(const Target& target) {
    return target.name.empty() ? get_home_shard(target.inode)
                               : *find_name_shard(target.inode, hash_target(target));
  }
  std::uint64_t hash_target(const Target& target) {
    return get_namespace(ShardId{}).hash_name(target.inode, target.name);
  }

  const AnyFact* find_fact(ShardId shard, const Query& query, bool /*has_guess*/) override {
    Workspace workspace{get_namespace(shard)};
    fact_ = QueryEvaluator{workspace, nullptr}.evaluate_all({query}).values.front();
    return &fact_;
  }
  std::optional<ShardId> find_name_shard(InodeId directory, std::uint64_t name_hash) override {
    return read_fact(directory, LayoutQuery{directory}).find_fragment(name_hash).shard;
  }
  [[nodiscard]] std::optional<InodeId> find_parent_guess(InodeId /*directory*/) const override { return {}; }
  void invalidate_layout(InodeId /*directory*/) override { abort_with_message("find_name_shard is exact"); }
  void require_exact_ownership() override {}
  CacheLookup find_cached_ownership(InodeId directory) override {
    if (!has_cached_values) return {.is_unavailable = true};
    return {read_fact(directory, OwnershipQuery{directory}).ownership};
  }
  std::uint64_t get_allocated_number() override { return allocated_number_; }
  [[nodiscard]] std::size_t get_restart_count() const override { return restart_count; }
  [[nodiscard]] bool is_complete() const override { return true; }

  ShardNamespace& get_namespace(ShardId shard) { return shards_.at(std::to_underlying(shard)).space; }

  Credentials credentials{.uid = 0, .gid = 0};
  bool has_cached_values = true;
  std::size_t restart_count = 0;
  std::uint64_t sequence = 0;
  const StagedPublication* staged_publication = nullptr;

 private:
  template <class TypedQuery>
  TypedQuery::Fact read_fact(InodeId inode, const TypedQuery& query) {
    return std::get<typename TypedQuery::Fact>(*find_fact(get_home_shard(inode), query, false));
  }

  void apply_step(ShardId shard, const Step& step) {
    Workspace workspace{get_namespace(shard)};
    std::visit(StepApplier{workspace, 0}, step);
    workspace.commit();
  }

  void create_directory_rows(InodeId directory, const Target& name, ShardId fragment_shard,
                             std::uint16_t mode) {
    const ShardId home = get_home_shard(directory);
    apply_step(home, CreateDirectoryStep{directory, name, {.mode = mode}, {{{HashRange{}, home}}}});
    apply_step(fragment_shard, ExtendPartStep{directory, {HashRange{}}});
    apply_step(home, ExtendPartStep{directory});
    apply_step(home, AddContributorStep{directory, fragment_shard});
    apply_step(home, SetLayoutStep{directory, {{{HashRange{}, fragment_shard}}}});
  }

  ClusterMap cluster_map_{.server_count = 4, .shard_count = 4};
  ManualScheduler scheduler_;
  std::deque<TestShard> shards_;
  std::uint64_t allocated_number_ = 100;
  AnyFact fact_;
};

}  // namespace fieldlock
