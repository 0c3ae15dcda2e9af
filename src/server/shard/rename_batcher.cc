#include "server/shard/rename_batcher.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <vector>

#include "server/namespace/mutation_planner.h"
#include "server/transaction/transaction.h"

namespace fieldlock {
namespace {

std::array<LockRequest, 2> list_name_locks(const ShardNamespace& space, ShardId shard, const Target& name) {
  return {
      {{LockKey::for_part(name.inode, shard), LockMode::shared},
       {LockKey::for_name(name.inode, shard, space.hash_name(name.inode, name.name)), LockMode::exclusive}}};
}

/// Returns nothing if `name` is not on `shard`, or its directory cannot be searched.
std::optional<NameSlot> look_up_on_shard(MutationPlanner& planner, ShardId shard, const Target& name,
                                         std::optional<EntryRow> guess = {}) {
  constexpr auto here = NameQuery::Fact::Placement::here;
  Planner& plan = planner.get_planner();
  for (const LockRequest& lock : list_name_locks(plan.get_workspace().get_namespace(), shard, name))
    plan.lock(lock.key, lock.mode);
  const NameQuery::Fact fact =
      plan.read(shard, NameQuery{name.inode, name.name}, NameQuery::Fact{here, guess});
  if (fact.placement != here) return std::nullopt;
  const auto ownership = planner.check_search(name.inode);
  if (!ownership) return std::nullopt;
  return NameSlot{&name, shard, fact.entry, *ownership};
}

}  // namespace

/// The plan of consecutive renames onto one name. Each replaces the inode that the previous one moved there.
class RenameBatcher::Batch : public Plannable {
 public:
  Batch(TransactionEnvironment& environment, std::deque<Member>& queue)
      : environment_(environment), queue_(queue) {}

  void plan(Planner& planner) override {
    // The first run follows the wait for the name, during which the queue grows.
    for (; !is_closed_ && !queue_.empty() && members_.size() < environment_.options.max_batch_rename_count;
         queue_.pop_front())
      members_.push_back(std::move(queue_.front()));
    is_closed_ = true;
    while (true) {
      plan_members(planner);
      if (std::erase_if(members_, [](const Member& member) { return member.reply.is_set(); }) == 0) return;
      environment_.context.counters.record("rename.declined");
      planner.reset_plan();
    }
  }

  /// Returns the renames of the last plan.
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }

 private:
  /// What the earlier members of one run have done. The shards' facts do not show it.
  struct Progress {
    std::optional<EntryRow> bound_entry;
    absl::flat_hash_set<InodeId> changed_inodes;
    absl::flat_hash_set<std::pair<ClientId, std::uint64_t>> mutation_ids;
  };

  /// Declines the members that fail, whose locks and steps stay in the plan.
  void plan_members(Planner& planner) {
    Progress progress;
    for (const Member& member : members_) {
      if (!plan_member(planner, member.request, progress) && planner.get_workspace().is_complete() &&
          planner.get_inputs().is_complete())
        member.reply.set({});
    }
  }

  bool plan_member(Planner& planner, const DelegatedRename& request, Progress& progress) const {
    const Mutation& mutation = request.mutation;
    const auto& rename = std::get<RenameOperation>(mutation.operation);
    if (!progress.mutation_ids.emplace(mutation.client, mutation.sequence).second ||
        !planner.read(request.source_shard, DelegationQuery{mutation.client, mutation.sequence}, true))
      return false;
    MutationPlanner mutation_planner{planner, mutation};
    const auto source =
        look_up_on_shard(mutation_planner, request.source_shard, mutation.target, request.source_entry);
    auto destination = look_up_on_shard(mutation_planner, planner.get_shard(), rename.destination);
    if (!source || !source->entry || !destination) return false;
    if (progress.bound_entry) destination->entry = progress.bound_entry;
    if (destination->entry) progress.changed_inodes.insert(destination->entry->inode);
    const EntryRow& moved = *source->entry;
    // Members with distinct inodes have distinct sources, and none changes a fact of another.
    if (moved.type == FileType::directory || !progress.changed_inodes.insert(moved.inode).second ||
        plan_rename(mutation_planner, rename, *source, moved, *destination) != Status::ok ||
        mutation_planner.check_quotas() != Status::ok)
      return false;
    planner.add_step(request.source_shard,
                     make_result_step(mutation, {}, environment_.context.mesh.get_request_epoch()));
    progress.bound_entry = moved;
    return true;
  }

  TransactionEnvironment& environment_;
  std::deque<Member>& queue_;
  std::vector<Member> members_;
  bool is_closed_ = false;
};

Future<DelegationResult> RenameBatcher::handle(DelegatedRename request) {
  const Target& destination = std::get<RenameOperation>(request.mutation.operation).destination;
  const auto [queue, is_new] = queues_.try_emplace({destination.inode, destination.name});
  Future<DelegationResult> reply{environment_.context.scheduler};
  queue->second.push_back({std::move(request), reply});
  if (is_new) tasks_.spawn(drain_queue(queue));
  return reply;
}

Task<> RenameBatcher::drain_queue(Queues::iterator queue) {
  const Target destination{queue->first.first, queue->first.second};
  while (!queue->second.empty()) co_await run_batch(destination, queue->second);
  queues_.erase(queue);
}

Task<> RenameBatcher::run_batch(const Target& destination, std::deque<Member>& queue) {
  ShardNamespace& space = environment_.space;
  Counters& counters = environment_.context.counters;
  const auto name_locks = list_name_locks(space, space.shard, destination);
  Batch batch{environment_, queue};
  Cancellation cancellation;
  Transaction transaction{environment_, batch, ClientId{}, cancellation};
  transaction.set_queued_locks(name_locks);
  transaction.set_recall_timeout(
      std::min(environment_.options.batch_recall_timeout, space.cluster_map.lease_duration / 2));
  if (!co_await transaction.run()) {
    counters.record("rename.batch_timed_out");
    for (const Member& member : batch.get_members()) member.reply.set({});
    for (const Member& member : std::exchange(queue, {})) member.reply.set({});
    co_return;
  }
  if (batch.get_members().empty()) co_return;
  counters.record("rename.batch_proposed");
  // While the name has a writer, readers get no grants that the next batch would have to recall.
  LockOwner next_writer{space.locks};
  TaskScope acquisition;
  if (batch.get_members().size() + queue.size() > 1)
    acquisition.spawn(
        next_writer.acquire_in_order(name_locks.back(), environment_.context.scheduler.get_time()));
  // The next batch needs the inode that this one bound last, so its requests must follow this decision.
  co_await space.state.wait_for_commit(space.state.get_latest_index());
  counters.record(batch.get_members().size() > 1 ? "rename.batch_committed" : "rename.committed_alone");
  const bool is_contended = batch.get_members().size() + queue.size() > 1;
  for (const Member& member : batch.get_members()) member.reply.set({true, is_contended});
}

}  // namespace fieldlock
