#include "server/shard/rename_delegator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "server/namespace/queries.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_contended_name_count = 4096;

const Target& get_destination(const Mutation& mutation) {
  return std::get<RenameOperation>(mutation.operation).destination;
}

LockKey get_source_key(const ShardNamespace& space, const Target& source) {
  return LockKey::for_name(source.inode, space.shard, space.hash_name(source.inode, source.name));
}

/// Returns the locks on this shard that the rename of `source` needs whatever its destination is.
std::vector<LockRequest> list_source_locks(const ShardNamespace& space, const Target& source, InodeId inode) {
  std::vector<LockRequest> locks{
      {get_source_key(space, source), LockMode::exclusive, LockIntent::write,
       space.is_created_in_term(inode) ? PriorValue::created_in_term : PriorValue::unknown}};
  if (get_home_shard(inode) == space.shard)
    locks.push_back({LockKey::for_group(inode, Groups::link), LockMode::update, LockIntent::write});
  return locks;
}

}  // namespace

bool RenameDelegator::can_delegate(const Mutation& mutation) const {
  const auto* rename = std::get_if<RenameOperation>(&mutation.operation);
  // A batch runs on behalf of no client, so the explicit locks of a member's own client would stop it.
  return rename != nullptr && !rename->no_replace && !rename->should_exchange && mutation.fences.empty() &&
         mutation.lock_fences.empty() && environment_.options.max_batch_rename_count != 0;
}

bool RenameDelegator::is_contended(const Mutation& mutation) const {
  const TimePoint time = environment_.context.scheduler.get_time();
  if (time >= last_contention_end_) return false;
  const Target& destination = get_destination(mutation);
  const auto end = contention_ends_.find({destination.inode, destination.name});
  return end != contention_ends_.end() && time < end->second;
}

Task<std::optional<EntryRow>> RenameDelegator::prepare_source(const Mutation& mutation) {
  ShardNamespace& space = environment_.space;
  if (space.locks.has_writer(get_source_key(space, mutation.target))) co_return std::nullopt;
  std::vector<LockRequest> blocked_locks;
  Workspace workspace{space};
  const std::optional<EntryRow> entry =
      co_await compute_with_rows(workspace, [&](Workspace& rows) -> std::optional<EntryRow> {
        blocked_locks.clear();
        const NameQuery::Fact name =
            QueryEvaluator{rows, nullptr}(NameQuery{mutation.target.inode, mutation.target.name});
        if (!name.entry || name.entry->type == FileType::directory) return std::nullopt;
        std::vector<LockRequest> locks = list_source_locks(space, mutation.target, name.entry->inode);
        if (environment_.barrier.is_blocked(rows, mutation.client, locks)) blocked_locks = std::move(locks);
        return name.entry;
      });
  // The rename may yet fail, so it leaves explicit locks alone. With one in the way, a batch declines it.
  if (!blocked_locks.empty())
    co_await environment_.barrier.clear(mutation.client, std::move(blocked_locks), BarrierMode::recall);
  co_return entry;
}

Task<bool> RenameDelegator::call_batcher(const Mutation& mutation, EntryRow entry) {
  const auto& [directory, name] = get_destination(mutation);
  const ShardId shard = environment_.router.resolve_address(
      NameAddress{directory, environment_.space.hash_name(directory, name)});
  environment_.context.counters.record("rename.delegated");
  const TimePoint start_time = environment_.context.scheduler.get_time();
  const DelegationResult result =
      co_await environment_.router.call(shard, DelegatedRename{mutation, environment_.space.shard, entry});
  if (result.is_contended) {
    if (contention_ends_.size() >= max_contended_name_count) contention_ends_.clear();
    // The next renames arrive later on a slow cluster, where an attempt alone also delays a batch for longer.
    const TimePoint time = environment_.context.scheduler.get_time();
    const TimePoint end = time + environment_.options.contention_duration + 2 * (time - start_time);
    contention_ends_[{directory, name}] = end;
    last_contention_end_ = std::max(last_contention_end_, end);
  }
  co_return result.is_committed;
}

Task<std::optional<LogIndex>> RenameDelegator::delegate_rename(const Mutation& mutation, ResultSearch& search,
                                                               Cancellation& cancellation) {
  ShardNamespace& space = environment_.space;
  Scheduler& scheduler = environment_.context.scheduler;
  const auto is_awaited = [&] {
    return !cancellation.is_due(scheduler.get_time()) && !search.find_result(space, mutation) &&
           search.is_complete();
  };
  if (!is_awaited()) co_return std::nullopt;
  // A rename that runs alone recalls all its keys at once, so that their leases do not add up.
  Cancellation slow_recall;
  Timer timeout{scheduler, environment_.options.source_recall_timeout, [&] { slow_recall.cancel(); }};
  const std::optional<std::optional<EntryRow>> entry =
      co_await slow_recall.run_interruptibly(prepare_source(mutation));
  timeout.cancel();
  if (!entry || !*entry) co_return std::nullopt;

  const std::vector<LockRequest> locks = list_source_locks(space, mutation.target, (*entry)->inode);
  bool is_withdrawn = false;
  Delegation delegation{[&](Workspace& workspace, const LockOwner* owner) {
    const LockOwner* executor = space.prepared_results.find_owner(mutation.client, mutation.sequence);
    return !is_withdrawn && is_awaited() && (executor == nullptr || executor == owner) &&
           (owner == nullptr || owner->can_acquire(locks)) &&
           !environment_.barrier.is_blocked(workspace, ClientId{}, locks);
  }};
  const std::pair id{mutation.client, mutation.sequence};
  check(space.delegations.emplace(id, &delegation).second, "the copies of a mutation run one at a time");
  const absl::Cleanup unregister{[&] { space.delegations.erase(id); }};
  // A committed batch is prepared here until its decision arrives, so later copies wait for its result.
  if ((co_await cancellation.run_interruptibly(call_batcher(mutation, **entry))).value_or(false))
    co_return LogIndex{0};

  // Another copy of the request may be part of a batch that this shard has prepared.
  is_withdrawn = true;
  environment_.context.counters.record("rename.withdrawn");
  co_await space.prepared_results.wait_for_result(mutation.client, mutation.sequence);
  if (!delegation.is_applied) co_return std::nullopt;
  environment_.context.counters.record("rename.applied_after_withdrawal");
  co_return space.state.get_latest_index();
}

}  // namespace fieldlock
