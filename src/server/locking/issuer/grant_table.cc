#include "server/locking/issuer/grant_table.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace fieldlock {
namespace {

/// Grants stay suspended for one lease and this margin, because the writer may still recall other keys.
constexpr Duration writer_timeout_margin = 250ms;
/// A key that is written twice within frequent_write_interval is not granted to clients for this long.
constexpr Duration cooling_duration = 500ms;
constexpr Duration max_imminent_write_wait = 20ms;

constexpr std::size_t recall_slice_key_count = 512;

}  // namespace

GrantTable::GrantTable(ServerContext context, ShardId shard, ShardLog& log, std::size_t max_key_count)
    : context_(context),
      writer_timeout_(add_drift(context.cluster_map.lease_duration) + writer_timeout_margin),
      leases_(context, shard, log, *this),
      locks_(context, leases_, max_key_count, std::bind_front(&GrantTable::start_eviction, this)) {}

GrantScope GrantTable::grant(const GrantKey& key, HolderId holder, GrantScope min_scope, bool is_absent_name,
                             bool is_prefetch) {
  if (key.group == Groups::none && blocked_directories_.contains(key.inode)) return GrantScope::none;
  if (locks_.is_at_hard_limit() && !locks_.contains(key)) return GrantScope::none;
  SimpleLock& lock = locks_.find_or_add(key, is_prefetch);
  const GrantScope scope = get_grant_scope(lock.state);
  const bool is_being_dropped = lock.state == SimpleLockState::recalling && !lock.retains_values;
  if (scope < min_scope || is_being_dropped) return GrantScope::none;
  auto* holding = std::ranges::find(lock.holdings, holder, &Holding::holder);
  if (holding == lock.holdings.end()) holding = &lock.holdings.emplace_back(Holding{holder});
  lock.may_be_absent_name = lock.may_be_absent_name || is_absent_name;
  holding->scope = std::max(holding->scope, scope);
  holding->is_only_reasserted = false;
  return scope;
}

bool GrantTable::needs_recall(const GrantKey& key, PriorValue prior_value,
                              KeptPermissions kept_permissions) const {
  // A valid grant has the key's current value, so a name that is absent can be granted only as absent.
  if (leases_.is_recovering() &&
      (prior_value == PriorValue::unknown ||
       (prior_value == PriorValue::absent_name &&
        (inherited_absent_name_directories_.contains(key.inode) || inherited_absent_names_.contains(key)))))
    return true;
  const SimpleLock* lock = locks_.find(key);
  return lock != nullptr && std::ranges::any_of(lock->holdings, [&](const Holding& holding) {
           return !holding.survives(kept_permissions) && leases_.is_live(holding.holder);
         });
}

void GrantTable::start_recall(const GrantKey& key, bool retains_values, KeptPermissions kept_permissions) {
  check(!leases_.is_recovering(), "a recall starts after all holders are known");
  SimpleLock& lock = locks_.find_or_add(key);
  if (!lock.is_recall_in_progress()) {
    lock.retains_values = retains_values;
    lock.kept_permissions = kept_permissions;
  } else if (lock.kept_permissions && kept_permissions) {
    *lock.kept_permissions &= *kept_permissions;
  } else {
    lock.kept_permissions.reset();
  }
  lock.has_writer = true;
  lock.state_end = context_.scheduler.get_time() + writer_timeout_;
  const bool has_lower_bounds = lock.state == SimpleLockState::exclusive && !lock.holdings.empty();
  lock.apply_event(has_lower_bounds ? SimpleLockEvent::bounds_recalled : SimpleLockEvent::writer_arrived);
  advance_recall(key, lock);
}

void GrantTable::record_waiting_writer(const GrantKey& key, std::size_t key_count) {
  SimpleLock& lock = *locks_.find(key);
  const TimePoint time = context_.scheduler.get_time();
  if (time < lock.writer_end && key_count < lock.writer_key_count) return;
  lock.writer_key_count = key_count;
  lock.writer_end = time + writer_timeout_;
}

void GrantTable::advance_recall(const GrantKey& key, SimpleLock& lock) {
  locks_.refresh(lock);
  while (lock.is_recall_in_progress()) {
    const bool is_invalidating = lock.state == SimpleLockState::invalidating;
    bool is_waiting = false;
    for (Holding& holding : lock.holdings) {
      if (is_invalidating ? !holding.is_recalled && holding.survives(lock.kept_permissions)
                          : holding.scope != GrantScope::clients)
        continue;
      is_waiting = true;
      if (std::exchange(holding.is_recalled, true)) continue;
      context_.counters.record(is_invalidating ? "recall.fence_sent" : "recall.sent");
      leases_.send_recall(holding.holder, key, !is_invalidating && lock.retains_values,
                          is_invalidating ? lock.kept_permissions : std::nullopt);
    }
    if (is_waiting) return;
    lock.state_end = context_.scheduler.get_time() + (lock.has_writer ? writer_timeout_ : Duration{});
    lock.apply_event(is_invalidating ? SimpleLockEvent::servers_released : SimpleLockEvent::clients_released);
  }
}

void GrantTable::on_recall_ended(HolderId holder, const Recall& recall) {
  check(locks_.contains(recall.key), "a recalled key stays in the table until its recall ends");
  SimpleLock& lock = *locks_.find(recall.key);
  auto* holding = std::ranges::find(lock.holdings, holder, &Holding::holder);
  check(holding != lock.holdings.end() && holding->is_recalled,
        "a recalled holder stays in the table until its recall ends");
  if (recall.retains_value && leases_.is_live(holder)) {
    *holding = {holder, GrantScope::server, false, 0, holding->is_only_reasserted};
  } else if (recall.kept_permissions && leases_.is_live(holder)) {
    *holding = {holder, GrantScope::none, false, *recall.kept_permissions, holding->is_only_reasserted};
  } else {
    lock.holdings.erase(holding);
  }
  context_.counters.record("recall.ended");
  advance_recall(recall.key, lock);
}

void GrantTable::on_reasserted(HolderId holder, const GrantKey& key) {
  check(leases_.is_recovering(), "keys are reasserted only during the recovery");
  SimpleLock& lock = locks_.find_or_add(key);
  lock.may_be_absent_name = key.group == Groups::none;
  auto& holdings = lock.holdings;
  if (std::ranges::count(holdings, holder, &Holding::holder) == 0)
    holdings.push_back({.holder = holder, .scope = GrantScope::clients, .is_only_reasserted = true});
}

void GrantTable::on_returned(HolderId holder, const GrantKey& key) {
  SimpleLock* lock = locks_.find(key);
  if (lock == nullptr) return;
  auto* holding = std::ranges::find(lock->holdings, holder, &Holding::holder);
  // A recall that is in progress ends by its acknowledgement.
  if (holding == lock->holdings.end() || holding->is_recalled) return;
  lock->holdings.erase(holding);
}

Task<> GrantTable::wait_for_recall(GrantKey key) {
  while (true) {
    SimpleLock* lock = locks_.find(key);
    if (lock == nullptr || !lock->is_recall_in_progress()) co_return;
    co_await lock->state_waiters.wait(context_.scheduler);
  }
}

Task<> GrantTable::recall_names(InodeId directory, HashRange range) {
  return recall_keys([directory, range](const GrantKey& key) {
    return key.inode == directory && key.group == Groups::none && range.contains(key.name_hash);
  });
}

Task<> GrantTable::recall_absent_names(InodeId directory) {
  return recall_keys([this, directory](const GrantKey& key) {
    return key.inode == directory && locks_.find(key)->may_be_absent_name;
  });
}

Task<> GrantTable::recall_keys(std::function<bool(const GrantKey&)> is_selected) {
  co_await leases_.wait_for_recovery();
  std::vector<GrantKey> keys;
  std::ranges::copy_if(locks_.get_keys(), std::back_inserter(keys), is_selected);
  for (std::size_t count = 0; const GrantKey& key : keys) {
    start_recall(key, false);
    if (++count % recall_slice_key_count == 0) co_await yield_background_work(context_.scheduler);
  }
  for (const GrantKey& key : keys) co_await wait_for_recall(key);
}

void GrantTable::record_write(const GrantKey& key, KeptPermissions kept_permissions, bool predates_recovery,
                              std::size_t key_count) {
  SimpleLock* found = locks_.find(key);
  if (found == nullptr) return;
  SimpleLock& lock = *found;
  locks_.refresh(lock);
  for (const Holding& holding : lock.holdings) {
    check(holding.survives(kept_permissions) || !leases_.is_live(holding.holder) ||
              (predates_recovery && holding.is_only_reasserted),
          "a key is written only after its grants have ended");
  }
  // The remaining holders, or the recall of their lower bounds, keep the lock in its state.
  if (std::ranges::any_of(lock.holdings, [](const Holding& holding) {
        return holding.is_recalled || holding.scope != GrantScope::none;
      })) {
    return;
  }
  const TimePoint time = context_.scheduler.get_time();
  const bool is_frequent = lock.last_write_time > time - frequent_write_interval;
  // A key cools to save recalls, and a write in the state `shared` has needed none.
  if (lock.state != SimpleLockState::shared) lock.last_write_time = time;
  lock.has_writer = false;
  if (key_count >= lock.writer_key_count) lock.writer_end = TimePoint::min();
  lock.state_end = std::max(time + cooling_duration, lock.writer_end);
  // Renames that are queued on a name need the link group of whatever inode the name is bound to next.
  const bool needs_cooling = is_frequent || key.group == Groups::link || time < lock.writer_end;
  lock.apply_event(needs_cooling ? SimpleLockEvent::written_again : SimpleLockEvent::written);
}

bool GrantTable::is_write_imminent(const GrantKey& key) {
  SimpleLock* lock = locks_.find(key);
  if (lock == nullptr) return false;
  locks_.refresh(*lock);
  return get_grant_scope(lock->state) == GrantScope::none;
}

Task<> GrantTable::wait_for_imminent_write(GrantKey key) {
  const TimePoint deadline = context_.scheduler.get_time() + max_imminent_write_wait;
  while (context_.scheduler.get_time() < deadline && is_write_imminent(key)) {
    const Future<> changed = locks_.find(key)->state_waiters.wait(context_.scheduler);
    const Timer timeout{context_.scheduler, deadline, [changed] { changed.set(); }};
    co_await changed;
  }
}

void GrantTable::start_eviction(const GrantKey& key, SimpleLock& lock) {
  lock.has_writer = false;
  lock.kept_permissions.reset();
  // An evicted key may be a directory's ownership, which creates must keep while a client is paused.
  lock.retains_values = key.group == Groups::ownership;
  lock.apply_event(SimpleLockEvent::writer_arrived);
  advance_recall(key, lock);
}

}  // namespace fieldlock
