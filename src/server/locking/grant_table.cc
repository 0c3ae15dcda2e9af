#include "server/locking/grant_table.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <span>

namespace fieldlock {
namespace {

/// Grants stay suspended for one lease and this margin, because the writer may still recall other keys.
constexpr Duration writer_timeout_margin = 250ms;
/// A key that is written twice within this time is not granted to clients for cooling_duration.
constexpr Duration frequent_write_interval = 250ms;
constexpr Duration cooling_duration = 500ms;
constexpr Duration max_imminent_write_wait = 20ms;

constexpr Duration sweep_period = 100ms;
constexpr std::size_t sweep_key_count = 1024;
constexpr std::size_t recall_slice_key_count = 512;

/// A shard grants keys at their first read at this rate, in bursts of up to a second.
constexpr Duration free_admission_cost = 2ms;
constexpr Duration free_admission_burst = 1s;
/// In a crowded table each new key costs an eviction, so only keys that are read again enter, at this rate.
constexpr Duration crowded_admission_cost = 5ms;
/// A key with more holders is popular, and evicted only when the table is far over its limit.
constexpr std::size_t max_unpopular_holder_count = 2;
constexpr std::size_t recent_read_count = 8192;
/// A key replaces a random one of this many recent reads. With one slot per key, two keys that share it and
/// are read in turn would never be granted.
constexpr std::size_t recent_read_set_size = 4;

/// Returns the first index of the set of `key` among the recent reads, and its tag.
std::pair<std::size_t, std::uint32_t> hash_read(const GrantKey& key) {
  const std::array<std::uint64_t, 3> fields{std::to_underlying(key.inode), std::to_underlying(key.group),
                                            key.name_hash};
  const std::uint64_t hash = XXH3_64bits(fields.data(), sizeof(fields));
  return {hash % (recent_read_count / recent_read_set_size) * recent_read_set_size,
          static_cast<std::uint32_t>(hash >> 32U)};
}

bool is_recall_in_progress(SimpleLockState state) {
  return state == SimpleLockState::recalling || state == SimpleLockState::fencing;
}

}  // namespace

GrantTable::GrantTable(ServerContext context, ShardId shard, ShardLog& log, std::size_t max_key_count)
    : context_(context),
      max_key_count_(max_key_count),
      writer_timeout_(add_drift(context.cluster_map.lease_duration) + writer_timeout_margin),
      leases_(context, shard, log, *this) {}

bool GrantTable::admit(const GrantKey& key, bool is_absent_name) {
  if (locks_.contains(key)) return true;
  const TimePoint time = context_.scheduler.get_time();
  const auto take_token = [&](Duration cost) {
    free_admission_time_ = std::max(free_admission_time_, time - free_admission_burst);
    if (free_admission_time_ >= time) return false;
    free_admission_time_ += cost;
    return true;
  };
  const bool is_crowded = locks_.size() - evicted_count_ > max_key_count_ - (max_key_count_ / 4);
  if (!is_crowded && !is_absent_name && take_token(free_admission_cost)) return true;
  const auto [index, tag] = hash_read(key);
  recent_read_tags_.resize(recent_read_count);
  if (is_recent_read(index, tag)) return !is_crowded || take_token(crowded_admission_cost);
  recent_read_tags_[index + (context_.random() % recent_read_set_size)] = tag;
  return false;
}

bool GrantTable::is_recent_read(std::size_t index, std::uint32_t tag) const {
  return !recent_read_tags_.empty() &&
         std::ranges::count(std::span{recent_read_tags_}.subspan(index, recent_read_set_size), tag) != 0;
}

bool GrantTable::is_popular(const GrantKey& key) const {
  const auto [index, tag] = hash_read(key);
  return locks_.contains(key) || is_recent_read(index, tag);
}

GrantTable::SimpleLock& GrantTable::get_lock(const GrantKey& key) {
  if (locks_.empty()) sweep_timer_ = {context_.scheduler, sweep_period, [this] { sweep(); }};
  const auto [position, is_new] = locks_.try_emplace(key);
  if (is_new) sweep_queue_.push_back(key);
  SimpleLock& lock = position->second;
  refresh(lock);
  return lock;
}

GrantScope GrantTable::grant(const GrantKey& key, HolderId holder, GrantScope min_scope,
                             bool is_absent_name) {
  if (key.group == Groups::none && blocked_directories_.contains(key.inode)) return GrantScope::none;
  if (locks_.size() >= 2 * max_key_count_ && !locks_.contains(key)) return GrantScope::none;
  SimpleLock& lock = get_lock(key);
  const GrantScope scope = get_grant_scope(lock.state);
  const bool is_being_dropped = lock.state == SimpleLockState::recalling && !lock.retains_replicas;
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
       (prior_value == PriorValue::absent_name && inherited_absent_name_directories_.contains(key.inode))))
    return true;
  const auto position = locks_.find(key);
  return position != locks_.end() &&
         std::ranges::any_of(position->second.holdings, [&](const Holding& holding) {
           return !holding.survives(kept_permissions) && leases_.is_live(holding.holder);
         });
}

void GrantTable::transition(SimpleLock& lock, SimpleLockEvent event) {
  const SimpleLockState state = get_next_state(lock.state, event);
  if (std::exchange(lock.state, state) != state) lock.state_waiters.notify_all();
}

void GrantTable::refresh(SimpleLock& lock) const {
  // A key such as the root's ownership has a holding for every server.
  if (std::exchange(lock.expired_holder_count, leases_.get_expired_count()) != leases_.get_expired_count()) {
    const auto expired = std::ranges::remove_if(lock.holdings, [&](const Holding& holding) {
      return !holding.is_recalled && !leases_.is_live(holding.holder);
    });
    lock.holdings.erase(expired.begin(), expired.end());
  }
  const bool can_time_out =
      lock.state == SimpleLockState::exclusive || lock.state == SimpleLockState::cooling;
  if (can_time_out && context_.scheduler.get_time() >= lock.state_end)
    transition(lock, SimpleLockEvent::timed_out);
}

void GrantTable::start_recall(const GrantKey& key, bool retains_replicas, KeptPermissions kept_permissions) {
  check(!leases_.is_recovering(), "a recall starts after all holders are known");
  SimpleLock& lock = get_lock(key);
  if (!is_recall_in_progress(lock.state)) {
    lock.retains_replicas = retains_replicas;
    lock.kept_permissions = kept_permissions;
  } else if (lock.kept_permissions && kept_permissions) {
    *lock.kept_permissions &= *kept_permissions;
  } else {
    lock.kept_permissions.reset();
  }
  lock.has_writer = true;
  lock.state_end = context_.scheduler.get_time() + writer_timeout_;
  const bool has_lower_bounds = lock.state == SimpleLockState::exclusive && !lock.holdings.empty();
  transition(lock, has_lower_bounds ? SimpleLockEvent::bounds_recalled : SimpleLockEvent::writer_arrived);
  advance_recall(key, lock);
}

void GrantTable::advance_recall(const GrantKey& key, SimpleLock& lock) {
  refresh(lock);
  while (is_recall_in_progress(lock.state)) {
    const bool is_fencing = lock.state == SimpleLockState::fencing;
    bool is_waiting = false;
    for (Holding& holding : lock.holdings) {
      if (is_fencing ? !holding.is_recalled && holding.survives(lock.kept_permissions)
                     : holding.scope != GrantScope::clients)
        continue;
      is_waiting = true;
      if (std::exchange(holding.is_recalled, true)) continue;
      context_.counters.record(is_fencing ? "recall.fence_sent" : "recall.sent");
      leases_.send_recall(holding.holder, key, !is_fencing && lock.retains_replicas,
                          is_fencing ? lock.kept_permissions : std::nullopt);
    }
    if (is_waiting) return;
    lock.state_end = context_.scheduler.get_time() + (lock.has_writer ? writer_timeout_ : Duration{});
    transition(lock, is_fencing ? SimpleLockEvent::servers_released : SimpleLockEvent::clients_released);
  }
}

void GrantTable::on_recall_ended(HolderId holder, const Recall& recall) {
  SimpleLock& lock = locks_.at(recall.key);
  auto* holding = std::ranges::find(lock.holdings, holder, &Holding::holder);
  check(holding != lock.holdings.end() && holding->is_recalled,
        "a recalled holder stays in the table until its recall ends");
  if (recall.retains_replica && leases_.is_live(holder)) {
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
  SimpleLock& lock = get_lock(key);
  lock.may_be_absent_name = key.group == Groups::none;
  auto& holdings = lock.holdings;
  if (std::ranges::count(holdings, holder, &Holding::holder) == 0)
    holdings.push_back({.holder = holder, .scope = GrantScope::clients, .is_only_reasserted = true});
}

Task<> GrantTable::wait_for_recall(GrantKey key) {
  while (true) {
    const auto position = locks_.find(key);
    if (position == locks_.end() || !is_recall_in_progress(position->second.state)) co_return;
    co_await position->second.state_waiters.wait(context_.scheduler);
  }
}

Task<> GrantTable::recall_names(InodeId directory, HashRange range) {
  return recall_keys([directory, range](const GrantKey& key) {
    return key.inode == directory && key.group == Groups::none && range.contains(key.name_hash);
  });
}

Task<> GrantTable::recall_absent_names(InodeId directory) {
  return recall_keys([this, directory](const GrantKey& key) {
    return key.inode == directory && locks_.at(key).may_be_absent_name;
  });
}

Task<> GrantTable::recall_keys(std::function<bool(const GrantKey&)> is_selected) {
  co_await leases_.wait_for_recovery();
  std::vector<GrantKey> keys;
  std::ranges::copy_if(sweep_queue_, std::back_inserter(keys), is_selected);
  for (std::size_t count = 0; const GrantKey& key : keys) {
    start_recall(key, false);
    if (++count % recall_slice_key_count == 0) co_await sleep_for(context_.scheduler, 1us);
  }
  for (const GrantKey& key : keys) co_await wait_for_recall(key);
}

void GrantTable::record_write(const GrantKey& key, KeptPermissions kept_permissions, bool predates_recovery) {
  const auto position = locks_.find(key);
  if (position == locks_.end()) return;
  SimpleLock& lock = position->second;
  refresh(lock);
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
  const bool is_frequent = std::exchange(lock.last_write_time, time) > time - frequent_write_interval;
  lock.has_writer = false;
  lock.state_end = time + cooling_duration;
  // Renames that are queued on a name need the link group of whatever inode the name is bound to next.
  const bool needs_cooling = is_frequent || key.group == Groups::link;
  transition(lock, needs_cooling ? SimpleLockEvent::written_again : SimpleLockEvent::written);
}

bool GrantTable::is_write_imminent(const GrantKey& key) {
  const auto position = locks_.find(key);
  if (position == locks_.end()) return false;
  refresh(position->second);
  return get_grant_scope(position->second.state) == GrantScope::none;
}

Task<> GrantTable::wait_for_imminent_write(GrantKey key) {
  const TimePoint deadline = context_.scheduler.get_time() + max_imminent_write_wait;
  while (context_.scheduler.get_time() < deadline && is_write_imminent(key)) {
    const Future<> changed = locks_.at(key).state_waiters.wait(context_.scheduler);
    const Timer timeout{context_.scheduler, deadline, [changed] { changed.set(); }};
    co_await changed;
  }
}

void GrantTable::sweep() {
  const TimePoint time = context_.scheduler.get_time();
  for (std::size_t count = std::min(sweep_key_count, sweep_queue_.size()); count > 0; --count) {
    const auto position = locks_.find(sweep_queue_.front());
    sweep_queue_.pop_front();
    SimpleLock& lock = position->second;
    refresh(lock);
    if (lock.is_evicted && !is_recall_in_progress(lock.state)) {
      lock.is_evicted = false;
      --evicted_count_;
    }
    const bool is_idle = lock.state == SimpleLockState::shared;
    if (is_idle && lock.holdings.empty() && lock.last_write_time < time - frequent_write_interval) {
      locks_.erase(position);
      continue;
    }
    const std::size_t max_kept_count =
        max_key_count_ + (lock.holdings.size() > max_unpopular_holder_count ? max_key_count_ / 8 : 0);
    if (is_idle && locks_.size() - evicted_count_ > max_kept_count && !leases_.is_recovering()) {
      lock.is_evicted = true;
      ++evicted_count_;
      context_.counters.record("recall.eviction");
      lock.has_writer = false;
      lock.kept_permissions.reset();
      // An evicted key may be a directory's ownership, which creates must keep while a client is paused.
      lock.retains_replicas = position->first.group == Groups::ownership;
      transition(lock, SimpleLockEvent::writer_arrived);
      advance_recall(position->first, lock);
    }
    sweep_queue_.push_back(position->first);
  }
  if (!locks_.empty()) sweep_timer_ = {context_.scheduler, sweep_period, [this] { sweep(); }};
}

}  // namespace fieldlock
