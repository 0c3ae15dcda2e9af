#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/intrusive_list.h"
#include "server/locking/issuer/explicit_lock_queues.h"
#include "server/locking/issuer/grant_table.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// Keeps writes away from keys on which clients have grants or explicit locks, and takes those away. An
/// operation waits here only while it holds no lock, so that a paused client delays nobody else.
class WriteBarrier {
 public:
  /// A call of clear that is in progress.
  struct Wait {
    ClientId client{};
    std::span<const LockRequest> locks;
    TimePoint start_time;
    ListHook hook;
  };

  WriteBarrier(ServerContext context, ShardNamespace& space, GrantTable& grants)
      : context_(context), space_(space), grants_(grants) {}

  /// Returns whether `client` must call clear before it uses `locks`. Reads rows through `workspace`.
  [[nodiscard]] bool is_blocked(Workspace& workspace, ClientId client,
                                std::span<const LockRequest> locks) const;

  /// Recalls the grants that conflict with `locks`, suspends new ones, and waits in FIFO order for
  /// conflicting explicit locks, which it breaks after one lease. Lockers that queued behind a writer stay
  /// behind it while its transaction returns with the write. `mode` selects a part of this. After
  /// a wait, it ends in a turn of the PlanAdmission.
  Task<> clear(ClientId client, std::vector<LockRequest> locks, BarrierMode mode = BarrierMode::clear);

  /// Follows the change that `locks` protected. See GrantTable::record_write for `predates_recovery`.
  void record_writes(ClientId client, std::span<const LockRequest> locks, bool predates_recovery = false);
  /// Returns whether grants of earlier authorities may still be reasserted.
  [[nodiscard]] bool is_recovering() const { return grants_.get_leases().is_recovering(); }
  /// Returns whether a request for an explicit lock among `locks` would overtake a waiter.
  [[nodiscard]] bool has_earlier_waiters(std::span<const LockRequest> locks) const {
    return explicit_locks_.has_earlier_waiters(locks);
  }
  [[nodiscard]] const IntrusiveList<Wait, &Wait::hook>& get_waits() const { return waits_; }
  [[nodiscard]] PlanAdmission& get_admission() { return admission_; }

 private:
  /// Returns the result of ShardNamespace::recall_lease, or nothing if `inode` has no extent map.
  Task<std::optional<Future<>>> start_writer_recall(InodeId inode);

  ServerContext context_;
  ShardNamespace& space_;
  GrantTable& grants_;
  PlanAdmission admission_{context_, space_.state};
  ExplicitLockQueues explicit_locks_{context_, space_, admission_};
  IntrusiveList<Wait, &Wait::hook> waits_;
};

}  // namespace fieldlock
