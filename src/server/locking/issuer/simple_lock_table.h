#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <cstdint>
#include <deque>
#include <functional>

#include "server/locking/issuer/holder_leases.h"
#include "server/locking/issuer/simple_lock.h"

namespace fieldlock {

/// The lock of a key stays for this long after a write, so that a second write counts as frequent.
inline constexpr Duration frequent_write_interval = 250ms;

/// One holder's grant on one key.
struct Holding {
  HolderId holder{};
  GrantScope scope = GrantScope::none;
  bool is_recalled = false;
  std::uint16_t lower_bound_permissions =
      0;                            ///< With GrantScope::none: the most that its lower bound permits.
  bool is_only_reasserted = false;  ///< This authority has not granted it.

  /// Returns whether it is a lower bound that stays true after a write.
  [[nodiscard]] bool survives(KeptPermissions kept_permissions) const {
    return scope == GrantScope::none && kept_permissions &&
           (lower_bound_permissions & ~*kept_permissions) == 0;
  }
};

struct SimpleLock {
  SimpleLockState state = SimpleLockState::shared;
  bool retains_values = false;
  KeptPermissions kept_permissions;  ///< By all writers that share the recall.
  bool has_writer = false;           ///< False while the key is only being evicted.
  bool may_be_absent_name = false;
  bool is_evicted = false;
  std::size_t expired_holder_count =
      0;  ///< HolderLeases::get_expired_count when `holdings` was last checked.
  absl::InlinedVector<Holding, 2> holdings;
  TimePoint state_end;  ///< In the states that time out.
  /// Until `writer_end`, a writer of this many keys of the shard may be waiting for one of its others.
  std::size_t writer_key_count = 0;
  TimePoint writer_end = TimePoint::min();
  TimePoint last_write_time = TimePoint::min();
  std::uint64_t prefetch_sequence = 0;  ///< 0 unless only prefetches have used the key.
  WaitQueue state_waiters;

  [[nodiscard]] bool is_recall_in_progress() const {
    return state == SimpleLockState::recalling || state == SimpleLockState::invalidating;
  }
  void apply_event(SimpleLockEvent event);
};

/// Stores the simple locks of one shard, and bounds their number: it erases unused ones, and evicts the
/// oldest. Prefetched keys have their own quarter of `max_key_count`, so that a scan displaces no other key.
class SimpleLockTable {
 public:
  /// Starts the recall of an evicted key. It must not add or erase a lock.
  using EvictionHandler = std::function<void(const GrantKey& key, SimpleLock& lock)>;

  SimpleLockTable(ServerContext context, const HolderLeases& leases, std::size_t max_key_count,
                  EvictionHandler on_eviction)
      : context_(context),
        leases_(leases),
        max_key_count_(max_key_count),
        on_eviction_(std::move(on_eviction)) {}

  /// Returns the lock of `key` without refreshing it, or null.
  [[nodiscard]] auto* find(this auto& self, const GrantKey& key) {
    const auto position = self.locks_.find(key);
    return position != self.locks_.end() ? &position->second : nullptr;
  }
  /// Returns the refreshed lock of `key`.
  SimpleLock& find_or_add(const GrantKey& key, bool is_prefetch = false);
  /// Drops expired holders, and applies a timeout that is due.
  void refresh(SimpleLock& lock) const;

  [[nodiscard]] bool contains(const GrantKey& key) const { return locks_.contains(key); }
  /// Starts to load the index of `key` into the CPU cache.
  void prefetch_slot(const GrantKey& key) const { locks_.prefetch(key); }
  /// Returns all keys, in the order of the sweep.
  [[nodiscard]] const std::deque<GrantKey>& get_keys() const { return sweep_queue_; }
  [[nodiscard]] bool is_nearly_full() const {
    return get_regular_key_count() > max_key_count_ - (max_key_count_ / 4);
  }
  /// Returns whether evictions are so far behind that no further key may be granted.
  [[nodiscard]] bool is_at_hard_limit() const { return locks_.size() >= 2 * max_key_count_; }

 private:
  [[nodiscard]] std::size_t get_regular_key_count() const {
    return locks_.size() - evicted_count_ - prefetched_count_;
  }
  [[nodiscard]] std::size_t get_max_prefetched_count() const { return max_key_count_ / 4; }
  /// `erased_count` is that of the previous sweep.
  void schedule_sweep(std::size_t erased_count = 0);
  /// Visits the next keys, erases the unused ones, and evicts while the table is over its limit.
  void sweep();

  ServerContext context_;
  const HolderLeases& leases_;
  std::size_t max_key_count_;
  EvictionHandler on_eviction_;
  absl::node_hash_map<GrantKey, SimpleLock> locks_;
  std::deque<GrantKey> sweep_queue_;  ///< Every key of locks_.
  std::size_t evicted_count_ = 0;     ///< Keys that stay in locks_ only until the sweep visits them again.
  std::size_t prefetched_count_ = 0;
  std::uint64_t last_prefetch_sequence_ = 0;
  Timer sweep_timer_;
};

}  // namespace fieldlock
