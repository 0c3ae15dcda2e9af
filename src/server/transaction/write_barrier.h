#pragma once

#include <list>
#include <map>
#include <span>
#include <vector>

#include "common/base/intrusive_list.h"
#include "server/locking/issuer/grant_table.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// Covers the round trips between the end of a writer's wait and its write, which may come from another
/// shard.
inline constexpr Duration reservation_duration = 250ms;

[[nodiscard]] bool concerns_explicit_locks(const LockRequest& request);
[[nodiscard]] bool conflicts(const ExplicitHold& hold, ClientId client, const LockRequest& request);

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
  /// behind it while its transaction returns with the write. `mode` selects a part of this.
  Task<> clear(ClientId client, std::vector<LockRequest> locks, BarrierMode mode = BarrierMode::clear);

  /// Follows the change that `locks` protected. See GrantTable::record_write for `predates_recovery`.
  void record_writes(ClientId client, std::span<const LockRequest> locks, bool predates_recovery = false);
  /// Returns whether grants of earlier authorities may still be reasserted.
  [[nodiscard]] bool is_recovering() const { return grants_.get_leases().is_recovering(); }
  /// Returns whether a request for an explicit lock among `locks` would overtake a waiter.
  [[nodiscard]] bool has_earlier_waiters(std::span<const LockRequest> locks) const;
  [[nodiscard]] const IntrusiveList<Wait, &Wait::hook>& get_waits() const { return waits_; }

 private:
  struct Waiter {
    Groups groups = Groups::none;
    WaitQueue wakeups;
  };
  /// Keeps lockers away from groups that a writer has waited for, until its write or the timeout.
  struct Reservation {
    Groups groups = Groups::none;
    Timer timeout;
  };
  /// Only a write of the client ends its reservation. With ClientId{}, any write does.
  using ReservationKey = std::pair<InodeId, ClientId>;

  /// A position in the FIFO queue of one inode's explicit locks.
  class QueuePosition;
  /// The time at which the first waiter breaks the conflicting explicit locks.
  class BreakDeadline;
  /// How long dropped requests have waited for the same holds. It counts toward the lease of those holds,
  /// which callers with a shorter timeout could otherwise never break.
  struct InterruptedWait {
    std::vector<FencingToken> tokens;  ///< Ascending.
    Duration duration{};
  };

  void notify_waiters(InodeId inode);
  void reserve_groups(ReservationKey key, Groups groups);
  [[nodiscard]] bool is_reserved(InodeId inode, Groups groups) const;
  void release_reservation(ReservationKey key, Groups written_groups);
  /// Returns the result of WriterRecalls::start_recall, or nothing if `inode` has no writer.
  Task<std::optional<Future<>>> start_writer_recall(InodeId inode);
  Task<> wait_for_explicit_locks(ClientId client, InodeId inode, std::vector<LockRequest> locks,
                                 BarrierMode mode);

  ServerContext context_;
  ShardNamespace& space_;
  GrantTable& grants_;
  std::map<InodeId, std::list<Waiter>> queues_;
  std::map<ReservationKey, Reservation> reservations_;
  std::map<std::pair<InodeId, Groups>, InterruptedWait> interrupted_waits_;
  IntrusiveList<Wait, &Wait::hook> waits_;
};

}  // namespace fieldlock
