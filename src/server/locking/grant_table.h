#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <set>
#include <vector>

#include "common/protocol/layout.h"
#include "common/protocol/lock_key.h"
#include "server/locking/holder_leases.h"
#include "server/locking/simple_lock.h"

namespace fieldlock {

/// The simple locks of one shard: who holds a replica of each key, and the recalls that precede a write.
class GrantTable : private HolderLeases::Listener {
 public:
  /// Stops grants on the names of a directory while it exists.
  class NameGrantBlock;

  GrantTable(ServerContext context, ShardId shard, ShardLog& log, std::size_t max_key_count);

  [[nodiscard]] HolderLeases& get_leases() { return leases_; }

  /// Returns whether a key that was just read is worth granting: the shard is idle, or the key is popular.
  /// An absent name must be popular, because its first lookup usually precedes its create.
  [[nodiscard]] bool admit(const GrantKey& key, bool is_absent_name);
  /// Returns whether `key` was admitted, or passed to admit recently.
  [[nodiscard]] bool is_popular(const GrantKey& key) const;
  /// Grants `key` to `holder` if its state permits a scope of at least `min_scope`.
  [[nodiscard]] GrantScope grant(const GrantKey& key, HolderId holder, GrantScope min_scope,
                                 bool is_absent_name = false);

  /// Returns whether a grant on `key` may exist, so that it must not be written.
  [[nodiscard]] bool needs_recall(const GrantKey& key, PriorValue prior_value = PriorValue::unknown,
                                  KeptPermissions kept_permissions = {}) const;
  /// An earlier authority may have granted absent names of `directory`. Precedes the recovery.
  void inherit_absent_names(InodeId directory) { inherited_absent_name_directories_.insert(directory); }
  /// Starts to recall `key`. Requires a finished recovery. Grants stay suspended until record_write or a
  /// timeout.
  void start_recall(const GrantKey& key, bool retains_replicas, KeptPermissions kept_permissions = {});
  /// Ends when the recall that is in progress has ended.
  Task<> wait_for_recall(GrantKey key);
  /// Recalls every granted name of `directory` in `range`. The caller holds a NameGrantBlock.
  Task<> recall_names(InodeId directory, HashRange range);
  /// Recalls every name of `directory` that may be granted as absent. The caller grants no more of them.
  Task<> recall_absent_names(InodeId directory);
  /// Follows a write of `key`, and aborts if the key is granted. With `predates_recovery`, the write was
  /// prepared before all holders had reasserted, so that `key` may have been reasserted although no valid
  /// grant exists.
  void record_write(const GrantKey& key, KeptPermissions kept_permissions = {},
                    bool predates_recovery = false);

  [[nodiscard]] bool is_write_imminent(const GrantKey& key);
  /// Waits briefly for an imminent write, so that the reader can get a replica.
  Task<> wait_for_imminent_write(GrantKey key);

  /// Calls visit(server, is_recalled) for each holder of `key`. Returns its state, if the table has it.
  std::optional<SimpleLockState> visit_replicas(const GrantKey& key, auto visit) {
    const auto position = locks_.find(key);
    if (position == locks_.end()) return std::nullopt;
    refresh(position->second);
    for (const Holding& holding : position->second.holdings) {
      if (leases_.is_live(holding.holder)) visit(leases_.get_server(holding.holder), holding.is_recalled);
    }
    return position->second.state;
  }

 private:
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
    bool retains_replicas = false;
    KeptPermissions kept_permissions;  ///< By all writers that share the recall.
    bool has_writer = false;           ///< False while the key is only being evicted.
    bool may_be_absent_name = false;
    bool is_evicted = false;
    std::size_t expired_holder_count =
        0;  ///< HolderLeases::get_expired_count when `holdings` was last checked.
    absl::InlinedVector<Holding, 2> holdings;
    TimePoint state_end;  ///< In the states that time out.
    TimePoint last_write_time = TimePoint::min();
    WaitQueue state_waiters;
  };

  void on_reasserted(HolderId holder, const GrantKey& key) override;
  void on_recall_ended(HolderId holder, const Recall& recall) override;

  Task<> recall_keys(std::function<bool(const GrantKey&)> is_selected);
  static void transition(SimpleLock& lock, SimpleLockEvent event);
  /// Drops expired holders, and applies a timeout that is due.
  void refresh(SimpleLock& lock) const;
  /// Sends the recalls that the state calls for, and moves on when none is outstanding.
  void advance_recall(const GrantKey& key, SimpleLock& lock);
  [[nodiscard]] bool is_recent_read(std::size_t index, std::uint32_t tag) const;
  SimpleLock& get_lock(const GrantKey& key);
  /// Visits the next keys, erases the unused ones, and evicts while the table is over its limit.
  void sweep();

  ServerContext context_;
  std::size_t max_key_count_;
  Duration writer_timeout_;
  HolderLeases leases_;
  absl::node_hash_map<GrantKey, SimpleLock> locks_;
  std::multiset<InodeId> blocked_directories_;
  std::set<InodeId> inherited_absent_name_directories_;
  std::deque<GrantKey> sweep_queue_;  ///< Every key of locks_.
  std::size_t evicted_count_ = 0;     ///< Keys that stay in locks_ only until the sweep visits them again.
  Timer sweep_timer_;
  std::vector<std::uint32_t> recent_read_tags_;
  TimePoint free_admission_time_;
};

class GrantTable::NameGrantBlock {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  NameGrantBlock(GrantTable& table, InodeId directory)
      : directories_(table.blocked_directories_), position_(directories_.insert(directory)) {}
  ~NameGrantBlock() { directories_.erase(position_); }

 private:
  std::multiset<InodeId>& directories_;
  std::multiset<InodeId>::iterator position_;
};

}  // namespace fieldlock
