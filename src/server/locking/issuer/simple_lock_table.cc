#include "server/locking/issuer/simple_lock_table.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {

constexpr Duration sweep_period = 100ms;
/// While prefetched keys exceed their limit, or many keys are unused. Scans and creates add keys faster than
/// the normal sweep erases them.
constexpr Duration fast_sweep_period = 2ms;
constexpr std::size_t sweep_key_count = 1024;
constexpr std::size_t min_fast_sweep_erased_count = sweep_key_count / 8;
/// A key with more holders is popular, and evicted only when the table is far over its limit.
constexpr std::size_t max_unpopular_holder_count = 2;

}  // namespace

void SimpleLock::apply_event(SimpleLockEvent event) {
  const SimpleLockState next_state = get_next_state(state, event);
  if (std::exchange(state, next_state) != next_state) state_waiters.notify_all();
}

void SimpleLockTable::schedule_sweep(std::size_t erased_count) {
  const bool is_behind =
      prefetched_count_ > get_max_prefetched_count() || erased_count >= min_fast_sweep_erased_count;
  const Duration period = is_behind ? fast_sweep_period : sweep_period;
  sweep_timer_ = {context_.scheduler, period, [this] { sweep(); }};
}

SimpleLock& SimpleLockTable::find_or_add(const GrantKey& key, bool is_prefetch) {
  if (locks_.empty()) schedule_sweep();
  const auto [position, is_new] = locks_.try_emplace(key);
  if (is_new) sweep_queue_.push_back(key);
  SimpleLock& lock = position->second;
  const bool was_prefetched = std::exchange(lock.prefetch_sequence, 0) != 0;
  if (was_prefetched) --prefetched_count_;
  if (is_prefetch && (is_new || was_prefetched)) {
    lock.prefetch_sequence = ++last_prefetch_sequence_;
    ++prefetched_count_;
  }
  refresh(lock);
  return lock;
}

void SimpleLockTable::refresh(SimpleLock& lock) const {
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
    lock.apply_event(SimpleLockEvent::timed_out);
}

void SimpleLockTable::sweep() {
  const TimePoint time = context_.scheduler.get_time();
  const std::size_t initial_count = locks_.size();
  for (std::size_t count = std::min(sweep_key_count, sweep_queue_.size()); count > 0; --count) {
    const auto position = locks_.find(sweep_queue_.front());
    sweep_queue_.pop_front();
    SimpleLock& lock = position->second;
    refresh(lock);
    if (lock.is_evicted && !lock.is_recall_in_progress()) {
      lock.is_evicted = false;
      --evicted_count_;
    }
    const bool is_idle = lock.state == SimpleLockState::shared;
    if (is_idle && lock.holdings.empty() && lock.last_write_time < time - frequent_write_interval) {
      if (lock.prefetch_sequence != 0) --prefetched_count_;
      locks_.erase(position);
      continue;
    }
    const std::size_t max_kept_count =
        max_key_count_ + (lock.holdings.size() > max_unpopular_holder_count ? max_key_count_ / 8 : 0);
    const bool is_over_limit =
        lock.prefetch_sequence != 0
            ? last_prefetch_sequence_ - lock.prefetch_sequence >= get_max_prefetched_count()
            : get_regular_key_count() > max_kept_count;
    if (is_idle && is_over_limit && !leases_.is_recovering()) {
      lock.is_evicted = lock.prefetch_sequence == 0;
      if (lock.is_evicted) ++evicted_count_;
      context_.counters.record("recall.eviction");
      on_eviction_(position->first, lock);
    }
    sweep_queue_.push_back(position->first);
  }
  if (!locks_.empty()) schedule_sweep(initial_count - locks_.size());
}

}  // namespace fieldlock
