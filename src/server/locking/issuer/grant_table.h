#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "common/protocol/layout.h"
#include "common/protocol/lock_key.h"
#include "server/locking/issuer/holder_leases.h"
#include "server/locking/issuer/simple_lock_table.h"

namespace fieldlock {

/// The simple locks of one shard: who holds a cached value of each key, and the recalls that precede a write.
class GrantTable : private HolderLeases::Listener {
 public:
  /// Stops grants on the names of a directory while it exists.
  class NameGrantBlock;

  GrantTable(ServerContext context, ShardId shard, ShardLog& log, std::size_t max_key_count);

  [[nodiscard]] HolderLeases& get_leases() { return leases_; }
  [[nodiscard]] const SimpleLockTable& get_locks() const { return locks_; }

  /// Grants `key` to `holder` if its state permits a scope of at least `min_scope`.
  [[nodiscard]] GrantScope grant(const GrantKey& key, HolderId holder, GrantScope min_scope,
                                 bool is_absent_name = false, bool is_prefetch = false);

  /// Returns whether a grant on `key` may exist, so that it must not be written.
  [[nodiscard]] bool needs_recall(const GrantKey& key, PriorValue prior_value = PriorValue::unknown,
                                  KeptPermissions kept_permissions = {}) const;
  /// An earlier authority may have granted absent names of `directory`. Precedes the recovery.
  void inherit_absent_names(InodeId directory) { inherited_absent_name_directories_.insert(directory); }
  /// Likewise for one name.
  void inherit_absent_name(const GrantKey& name) { inherited_absent_names_.insert(name); }
  /// Starts to recall `key`. Requires a finished recovery. Grants stay suspended until record_write or a
  /// timeout.
  void start_recall(const GrantKey& key, bool retains_values, KeptPermissions kept_permissions = {});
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
                    bool predates_recovery = false, std::size_t key_count = 1);
  /// Follows start_recall by a writer of `key_count` keys of this shard. A write of fewer keys is another
  /// writer's, and must not resume grants to clients, or their leases could alternate between the keys
  /// without end.
  void record_waiting_writer(const GrantKey& key, std::size_t key_count);

  [[nodiscard]] bool is_write_imminent(const GrantKey& key);
  /// Waits briefly for an imminent write, so that the reader can get a cached value.
  Task<> wait_for_imminent_write(GrantKey key);

  /// Calls visit(server, is_recalled) for each holder of `key`. Returns its state, if the table has it.
  std::optional<SimpleLockState> visit_holders(const GrantKey& key, auto visit) {
    SimpleLock* lock = locks_.find(key);
    if (lock == nullptr) return std::nullopt;
    locks_.refresh(*lock);
    for (const Holding& holding : lock->holdings) {
      if (leases_.is_live(holding.holder)) visit(leases_.get_server(holding.holder), holding.is_recalled);
    }
    return lock->state;
  }

 private:
  void on_reasserted(HolderId holder, const GrantKey& key) override;
  void on_returned(HolderId holder, const GrantKey& key) override;
  void on_recall_ended(HolderId holder, const Recall& recall) override;

  Task<> recall_keys(std::function<bool(const GrantKey&)> is_selected);
  /// Sends the recalls that the state calls for, and moves on when none is outstanding.
  void advance_recall(const GrantKey& key, SimpleLock& lock);
  void start_eviction(const GrantKey& key, SimpleLock& lock);

  ServerContext context_;
  Duration writer_timeout_;
  HolderLeases leases_;
  SimpleLockTable locks_;
  std::multiset<InodeId> blocked_directories_;
  std::set<InodeId> inherited_absent_name_directories_;
  std::set<GrantKey> inherited_absent_names_;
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
