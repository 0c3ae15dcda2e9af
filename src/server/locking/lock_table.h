#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <list>
#include <map>
#include <span>
#include <vector>

#include "common/base/future.h"
#include "common/protocol/lock_key.h"

namespace fieldlock {

class LockOwner;

/// The locks that operations hold on one shard, with queues. A lock without holders uses no memory.
class LockTable {
 public:
  /// Numbers the owners in the order in which they were prepared.
  using PrepareSequence = std::uint64_t;

  explicit LockTable(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] bool is_empty() const { return locks_.empty(); }
  [[nodiscard]] bool is_held(const LockKey& key) const { return find_lock(key) != nullptr; }
  [[nodiscard]] bool is_held_exclusively(const LockKey& key) const;
  /// Returns whether anyone holds `key` for writing, or waits for it.
  [[nodiscard]] bool has_writer(const LockKey& key) const;
  /// Returns a start time with which a shared request for `key` waits for one writer at most, and overtakes
  /// no writer that is next. Readers and writers then alternate.
  [[nodiscard]] TimePoint get_reader_start_time(const LockKey& key) const;
  /// Returns how many owners acquired `key` before `owner`; all of its holders if `owner` is not one.
  [[nodiscard]] std::size_t count_earlier_holders(const LockKey& key, const LockOwner* owner) const;

  /// Calls visit(mode, holders, waiters) for each lock whose key satisfies `is_selected`, in the order of
  /// the keys. `waiters` maps start times to a struct with an `owner`.
  void visit_locks(auto is_selected, auto visit) const {
    std::map<LockKey, const Lock*> selected;
    for (const auto& [key, lock] : locks_) {
      if (is_selected(key)) selected.emplace(key, &lock);
    }
    for (const auto& [key, lock] : selected) visit(lock->mode, lock->holders, lock->waiters);
  }
  /// Returns the keys that owners of `client` wait for, with the start times of their operations.
  [[nodiscard]] std::vector<std::pair<LockKey, TimePoint>> list_waits(ClientId client) const;

  /// A read notes this when it arrives. Owners that prepare later are concurrent with it.
  [[nodiscard]] PrepareSequence get_prepare_sequence() const { return prepare_sequence_; }
  /// Returns an owner that was prepared by `sequence` and holds `key` for writing, if there is one.
  [[nodiscard]] LockOwner* find_prepared_writer(const LockKey& key, PrepareSequence sequence) const;
  Task<> wait_for_prepared_writers(LockKey key, PrepareSequence sequence) const;
  /// Ends when the holders of `key` that are prepared now have released it.
  Task<> wait_for_prepared_holders(LockKey key);
  /// A new link to `inode` awaits this once before it prepares or applies. Links age in the order in which
  /// they apply, and a prepared one may already have been acknowledged by its coordinator.
  Task<> wait_for_older_links(InodeId inode) {
    return wait_for_prepared_holders(LockKey::for_group(inode, Groups::link));
  }
  /// Changes of links overlap, and apply in any order. So while one is prepared, the row of `inode` may lack
  /// an acknowledged change and include one that began later.
  [[nodiscard]] bool has_prepared_link_change(InodeId inode) const;
  /// Ends at an instant without such a change. Later ones queue behind the caller, so it does not starve.
  Task<> wait_for_link_changes(InodeId inode);

 private:
  friend class LockOwner;

  struct Waiter {
    LockOwner* owner = nullptr;
    LockMode mode = LockMode::shared;
  };
  /// By the start time of the operation. After a failover, a directory's queue can have tens of thousands.
  using WaiterQueue = std::multimap<TimePoint, Waiter>;
  using ClientWaiters = std::multimap<ClientId, const LockOwner*>;
  struct Lock {
    LockMode mode = LockMode::shared;
    std::list<LockOwner*> holders;  ///< In order of acquisition.
    /// The prepared ones among them, unless `mode` is exclusive.
    absl::btree_map<PrepareSequence, LockOwner*> prepared_holders;
    WaiterQueue waiters;

    [[nodiscard]] bool admits(LockMode requested) const {
      return holders.empty() || (mode == requested && mode != LockMode::exclusive);
    }
  };

  [[nodiscard]] const Lock* find_lock(const LockKey& key) const;
  /// Returns the latest such holder. It usually finishes last, so a waiter for all of them rarely waits
  /// twice.
  [[nodiscard]] static LockOwner* find_prepared_holder(const Lock* lock, PrepareSequence sequence);
  /// Admits waiters from the head of the queue, and erases the lock if it has no holder.
  void settle(const LockKey& key, Lock& lock);

  Scheduler& scheduler_;
  absl::node_hash_map<LockKey, Lock> locks_;
  ClientWaiters client_waiters_;
  PrepareSequence prepare_sequence_ = 0;
};

/// One transaction's locks on one shard.
class LockOwner {
 public:
  explicit LockOwner(LockTable& table) : table_(table) {}
  LockOwner(const LockOwner&) = delete;
  LockOwner& operator=(const LockOwner&) = delete;
  LockOwner(LockOwner&&) = delete;
  LockOwner& operator=(LockOwner&&) = delete;
  ~LockOwner() { release_all(); }

  [[nodiscard]] bool holds(const LockRequest& request) const;
  [[nodiscard]] bool holds_any() const { return !held_.empty(); }
  /// Returns whether each lock is held already, or has no conflicting holder and no waiter.
  [[nodiscard]] bool can_acquire(std::span<const LockRequest> requests) const;
  /// Returns whether a plan with these locks may take effect at once, without holding them. Unlike
  /// can_acquire, it lets a read of ownership overtake every writer that is not prepared. That delays no
  /// writer, and a chmod that waits for transactions would otherwise queue all changes of its directory.
  [[nodiscard]] bool can_apply_now(std::span<const LockRequest> requests) const;
  /// Requires can_acquire.
  void acquire_now(std::span<const LockRequest> requests);
  /// Waits in the lock's queue, which is FIFO by the `start_time` of each whole operation,
  /// so that an operation that holds locks and has waited long does not start over at each further one.
  /// Every held key must precede request.key. It ends without the lock after release_all. Concurrent calls
  /// must request the same lock.
  Task<> acquire_in_order(LockRequest request, TimePoint start_time = {});

  /// Returns whether it released anything.
  bool release_from(const LockKey& first_key);
  void release_all();

  /// From now until release_all, reads of the keys that this owner writes must wait.
  void mark_prepared();
  /// Is set at release_all.
  [[nodiscard]] Future<> wait_for_release() { return release_waiters_.wait(table_.scheduler_); }

  ClientId client{};  ///< For monitoring.
  /// It is known to hold no lock of an earlier plan, so each lock stands for a change of its steps.
  bool has_only_planned_locks = false;

 private:
  friend class LockTable;

  struct Hold {
    LockMode mode = LockMode::shared;
    LockTable::Lock* lock = nullptr;
    std::list<LockOwner*>::iterator position;
  };
  struct Wait {
    LockKey key;
    LockTable::WaiterQueue::iterator queue_position;
    LockTable::ClientWaiters::iterator client_position;
  };

  void add_hold(const LockKey& key, LockTable::Lock& lock, LockMode mode);
  /// Removes this owner from the queue of `lock`, and resumes its calls of acquire_in_order.
  void end_wait(LockTable::Lock& lock);

  LockTable& table_;
  absl::btree_map<LockKey, Hold> held_;
  std::optional<Wait> wait_;
  WaitQueue acquisition_waiters_;
  LockTable::PrepareSequence prepare_sequence_ = 0;  ///< 0 unless prepared.
  WaitQueue release_waiters_;
};

}  // namespace fieldlock
