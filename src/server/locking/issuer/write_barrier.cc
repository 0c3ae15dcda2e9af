#include "server/locking/issuer/write_barrier.h"

#include <algorithm>
#include <map>

namespace fieldlock {
namespace {

Task<> run_and_notify(Task<> task, Future<> end) {
  co_await task;
  end.set();
}

}  // namespace

bool WriteBarrier::is_blocked(Workspace& workspace, ClientId client,
                              std::span<const LockRequest> locks) const {
  return std::ranges::any_of(locks, [&](const LockRequest& request) {
    if (const auto key = request.get_written_key()) {
      const bool is_new_inode = key->group != Groups::none && space_.is_created_in_term(key->inode);
      if (grants_.needs_recall(*key, is_new_inode ? PriorValue::created_in_term : request.prior_value,
                               request.kept_permissions))
        return true;
    }
    if (request.intent == LockIntent::recall_writer || space_.move_suspensions.is_blocked(request))
      return true;
    if (!concerns_explicit_locks(request)) return false;
    const std::optional<InodeRow> row = workspace.read_inode(request.key.inode);
    if (!row) return false;
    std::vector<ExplicitHold> holds = workspace.read_holds(request.key.inode, *row);
    return drop_conflicting_holds(holds, client, {&request, 1});
  });
}

Task<> WriteBarrier::clear(ClientId client, std::vector<LockRequest> locks, BarrierMode mode) {
  if (mode == BarrierMode::renew) {
    for (const LockRequest& request : locks)
      explicit_locks_.reserve_groups({request.key.inode, client}, request.key.get_group());
    co_return;
  }
  Wait wait{client, locks, context_.scheduler.get_time()};
  waits_.push_back(wait);
  const auto is_written = [](const LockRequest& request) { return request.get_written_key().has_value(); };
  std::map<InodeId, std::vector<LockRequest>> locks_by_inode;
  for (const LockRequest& request : locks) {
    if (mode != BarrierMode::recall && concerns_explicit_locks(request))
      locks_by_inode[request.key.inode].push_back(request);
  }
  TaskScope other_waits;
  std::map<InodeId, Future<>> wait_ends;
  const auto start_wait = [&](InodeId inode, std::vector<LockRequest> inode_locks) {
    const Future<> end{context_.scheduler};
    wait_ends.insert_or_assign(inode, end);
    other_waits.spawn(
        run_and_notify(explicit_locks_.wait_for_holds(client, inode, std::move(inode_locks), mode), end));
  };
  if (std::ranges::any_of(locks, is_written) && grants_.get_leases().is_recovering()) {
    // The recovery counts toward the lease of an explicit lock.
    for (const auto& [inode, inode_locks] : locks_by_inode) start_wait(inode, inode_locks);
    co_await grants_.get_leases().wait_for_recovery();
    // A wait in progress keeps its position. One that has ended is repeated, because a locker may have
    // followed.
    std::erase_if(locks_by_inode, [&](const auto& element) { return !wait_ends.at(element.first).is_set(); });
  }
  std::optional<Future<>> writer_recall;
  if (const auto request = std::ranges::find(locks, LockIntent::recall_writer, &LockRequest::intent);
      request != locks.end() && mode != BarrierMode::reserve) {
    writer_recall = co_await start_writer_recall(request->key.inode);
  }
  std::vector<GrantKey> keys;
  for (const LockRequest& request : locks) {
    if (const auto key = request.get_written_key(); key && mode != BarrierMode::reserve) {
      grants_.start_recall(keys.emplace_back(*key), request.intent == LockIntent::write_retained,
                           request.kept_permissions);
    }
  }
  for (const GrantKey& key : keys) grants_.record_waiting_writer(key, keys.size());
  // The leases of grants, explicit locks and the write lease run out together.
  while (locks_by_inode.size() > 1) {
    auto element = locks_by_inode.extract(locks_by_inode.begin());
    start_wait(element.key(), std::move(element.mapped()));
  }
  for (auto& [inode, inode_locks] : locks_by_inode)
    co_await explicit_locks_.wait_for_holds(client, inode, std::move(inode_locks), mode);
  for (const auto& [inode, wait_end] : wait_ends) co_await wait_end;
  for (const GrantKey& key : keys) co_await grants_.wait_for_recall(key);
  if (writer_recall) co_await *writer_recall;
  for (const LockRequest& request : locks) {
    if (mode != BarrierMode::reserve && space_.move_suspensions.is_blocked(request))
      co_await space_.move_suspensions.wait_for_resumption(context_.scheduler, request.key.inode);
  }
  // A locker has had its turn in the queue. In a second one, a later locker could overtake it.
  if (!keys.empty()) co_await admission_.wait_for_turn(client);
}

Task<std::optional<Future<>>> WriteBarrier::start_writer_recall(InodeId inode) {
  Workspace workspace{space_};
  const std::optional<InodeRow> row =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_inode(inode); });
  if (row && !row->map_state.empty()) co_return space_.recall_lease(inode);
  co_return std::nullopt;
}

void WriteBarrier::record_writes(ClientId client, std::span<const LockRequest> locks,
                                 bool predates_recovery) {
  const auto key_count =
      static_cast<std::size_t>(std::ranges::count_if(locks, [this](const LockRequest& request) {
        return request.key.shard == space_.shard && request.get_written_key();
      }));
  for (const LockRequest& request : locks) {
    if (request.key.shard != space_.shard) continue;
    if (const auto key = request.get_written_key())
      grants_.record_write(*key, request.kept_permissions, predates_recovery, key_count);
    if (space_.has_store && request.key.get_group() == Groups::size)
      space_.on_size_written(request.key.inode);
    if (request.key.kind == LockKey::Kind::inode)
      explicit_locks_.record_write(client, request.key.inode, request.key.get_group());
  }
}

}  // namespace fieldlock
