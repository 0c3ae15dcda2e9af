#include "server/locking/lock_table.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {

const LockTable::Lock* LockTable::find_lock(const LockKey& key) const {
  if (locks_.empty()) return nullptr;
  const auto position = locks_.find(key);
  return position == locks_.end() ? nullptr : &position->second;
}

bool LockTable::is_held_exclusively(const LockKey& key) const {
  const Lock* lock = find_lock(key);
  return lock != nullptr && lock->mode == LockMode::exclusive;
}

bool LockTable::has_writer(const LockKey& key) const {
  const Lock* lock = find_lock(key);
  return lock != nullptr && (lock->mode != LockMode::shared || !lock->waiters.empty());
}

TimePoint LockTable::get_reader_start_time(const LockKey& key) const {
  const Lock* lock = find_lock(key);
  if (lock == nullptr || lock->waiters.empty()) return scheduler_.get_time();
  return lock->waiters.begin()->first - (lock->mode == LockMode::shared ? 0ns : 1ns);
}

std::size_t LockTable::count_earlier_holders(const LockKey& key, const LockOwner* owner) const {
  const Lock* lock = find_lock(key);
  if (lock == nullptr) return 0;
  if (owner == nullptr || !owner->held_.contains(key)) return lock->holders.size();
  return static_cast<std::size_t>(
      std::distance(lock->holders.begin(), std::ranges::find(lock->holders, owner)));
}

LockOwner* LockTable::find_prepared_writer(const LockKey& key, PrepareSequence sequence) const {
  const Lock* lock = find_lock(key);
  return lock == nullptr || lock->mode == LockMode::shared ? nullptr : find_prepared_holder(lock, sequence);
}

Task<> LockTable::wait_for_prepared_writers(LockKey key, PrepareSequence sequence) const {
  while (LockOwner* writer = find_prepared_writer(key, sequence)) co_await writer->wait_for_release();
}

Task<> LockTable::wait_for_prepared_holders(LockKey key) {
  const PrepareSequence sequence = prepare_sequence_;
  while (LockOwner* holder = find_prepared_holder(find_lock(key), sequence))
    co_await holder->wait_for_release();
}

bool LockTable::has_prepared_link_change(InodeId inode) const {
  const Lock* lock = find_lock(LockKey::for_group(inode, Groups::link));
  return lock != nullptr && lock->mode == LockMode::update && !lock->prepared_holders.empty();
}

Task<> LockTable::wait_for_link_changes(InodeId inode) {
  const LockKey key = LockKey::for_group(inode, Groups::link);
  LockOwner owner{*this};
  co_await owner.acquire_in_order({key, LockMode::shared}, get_reader_start_time(key));
}

LockOwner* LockTable::find_prepared_holder(const Lock* lock, PrepareSequence sequence) {
  if (lock == nullptr) return nullptr;
  if (lock->mode == LockMode::exclusive) {
    LockOwner* holder = lock->holders.front();
    return holder->prepare_sequence_ != 0 && holder->prepare_sequence_ <= sequence ? holder : nullptr;
  }
  const auto later_holder = lock->prepared_holders.upper_bound(sequence);
  return later_holder == lock->prepared_holders.begin() ? nullptr : std::prev(later_holder)->second;
}

std::vector<std::pair<LockKey, TimePoint>> LockTable::list_waits(ClientId client) const {
  std::vector<std::pair<LockKey, TimePoint>> waits;
  for (auto [position, end] = client_waiters_.equal_range(client); position != end; ++position) {
    if (const std::optional<LockOwner::Wait>& wait = position->second->wait_)
      waits.emplace_back(wait->key, wait->queue_position->first);
  }
  return waits;
}

void LockTable::settle(const LockKey& key, Lock& lock) {
  while (!lock.waiters.empty() && lock.admits(lock.waiters.begin()->second.mode)) {
    const Waiter waiter = lock.waiters.begin()->second;
    waiter.owner->add_hold(key, lock, waiter.mode);
    waiter.owner->end_wait(lock);
  }
  if (!lock.holders.empty()) return;
  check(lock.waiters.empty(), "a lock without holders has no waiters");
  locks_.erase(key);
  // Every call probes this table. With the capacity of its largest backlog, each probe would miss the CPU
  // cache.
  constexpr std::size_t max_sparse_capacity = 2048;
  constexpr std::size_t max_slots_per_lock = 32;
  if (locks_.capacity() > max_sparse_capacity && locks_.capacity() > max_slots_per_lock * locks_.size())
    locks_.rehash(0);
}

bool LockOwner::holds(const LockRequest& request) const {
  const auto position = held_.find(request.key);
  return position != held_.end() && covers(position->second.mode, request.mode);
}

bool LockOwner::can_acquire(std::span<const LockRequest> requests) const {
  return std::ranges::all_of(requests, [&](const LockRequest& request) {
    const LockTable::Lock* lock = table_.find_lock(request.key);
    return lock == nullptr || holds(request) || (lock->waiters.empty() && lock->admits(request.mode));
  });
}

bool LockOwner::can_apply_now(std::span<const LockRequest> requests) const {
  return std::ranges::all_of(requests, [&](const LockRequest& request) {
    if (can_acquire({&request, 1})) return true;
    return request.key.get_group() == Groups::ownership && request.mode == LockMode::shared &&
           request.intent == LockIntent::none &&
           table_.find_prepared_writer(request.key, table_.prepare_sequence_) == nullptr;
  });
}

void LockOwner::add_hold(const LockKey& key, LockTable::Lock& lock, LockMode mode) {
  check(lock.admits(mode), "the holders of a lock are compatible");
  lock.mode = mode;
  check(held_.emplace(key, Hold{mode, &lock, lock.holders.insert(lock.holders.end(), this)}).second,
        "an owner holds a lock once");
  if (prepare_sequence_ != 0 && mode != LockMode::exclusive)
    lock.prepared_holders.emplace(prepare_sequence_, this);
}

void LockOwner::acquire_now(std::span<const LockRequest> requests) {
  for (const LockRequest& request : requests) {
    if (!holds(request)) add_hold(request.key, table_.locks_[request.key], request.mode);
  }
}

Task<> LockOwner::acquire_in_order(LockRequest request, TimePoint start_time) {
  if (holds(request)) co_return;
  check(held_.empty() || held_.rbegin()->first < request.key, "locks are acquired in the global order");
  if (!wait_) {
    LockTable::Lock& lock = table_.locks_[request.key];
    wait_ = Wait{request.key, lock.waiters.insert({start_time, {this, request.mode}}),
                 table_.client_waiters_.insert({client, this})};
    table_.settle(request.key, lock);
  }
  if (wait_) co_await acquisition_waiters_.wait(table_.scheduler_);
}

void LockOwner::end_wait(LockTable::Lock& lock) {
  if (!wait_) return;
  lock.waiters.erase(wait_->queue_position);
  table_.client_waiters_.erase(wait_->client_position);
  wait_.reset();
  acquisition_waiters_.notify_all();
}

bool LockOwner::release_from(const LockKey& first_key) {
  check(prepare_sequence_ == 0, "a prepared owner keeps all its locks until its decision");
  const std::size_t held_count = held_.size();
  for (auto position = held_.lower_bound(first_key); position != held_.end();
       position = held_.erase(position)) {
    LockTable::Lock& lock = *position->second.lock;
    lock.holders.erase(position->second.position);
    table_.settle(position->first, lock);
  }
  return held_.size() != held_count;
}

void LockOwner::release_all() {
  if (wait_) {
    const LockKey key = wait_->key;
    LockTable::Lock& lock = table_.locks_.at(key);
    end_wait(lock);
    table_.settle(key, lock);
  }
  if (const LockTable::PrepareSequence sequence = std::exchange(prepare_sequence_, 0); sequence != 0) {
    for (const auto& [key, hold] : held_) hold.lock->prepared_holders.erase(sequence);
  }
  release_from({});
  release_waiters_.notify_all();
}

void LockOwner::mark_prepared() {
  check(prepare_sequence_ == 0, "an owner is prepared once");
  prepare_sequence_ = ++table_.prepare_sequence_;
  for (const auto& [key, hold] : held_) {
    if (hold.mode != LockMode::exclusive) hold.lock->prepared_holders.emplace(prepare_sequence_, this);
  }
}

}  // namespace fieldlock
