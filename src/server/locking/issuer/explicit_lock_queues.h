#pragma once

#include <list>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "server/locking/issuer/explicit_holds.h"
#include "server/locking/issuer/plan_admission.h"
#include "server/mesh/server_context.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// The lockers and writers that wait for the explicit locks of one shard, in one FIFO queue for each group of
/// an inode.
class ExplicitLockQueues {
 public:
  /// Only a write of the client ends its reservation. With ClientId{}, any write does.
  using ReservationKey = std::pair<InodeId, ClientId>;

  ExplicitLockQueues(ServerContext context, ShardNamespace& space, PlanAdmission& admission);

  /// Waits for the holds on `inode` that conflict with `locks`, and breaks them after one lease. It
  /// ends in a turn of the PlanAdmission.
  Task<> wait_for_holds(ClientId client, InodeId inode, std::vector<LockRequest> locks, BarrierMode mode);
  /// Starts or renews a reservation, which lasts for reservation_duration.
  void reserve_groups(ReservationKey key, Groups groups);
  /// Ends the reservations that awaited this write, and wakes the first waiters of `inode`.
  void record_write(ClientId client, InodeId inode, Groups group);
  /// Returns whether a request for an explicit lock among `locks` would overtake a waiter.
  [[nodiscard]] bool has_earlier_waiters(std::span<const LockRequest> locks) const;

 private:
  /// Keeps lockers away from groups that a writer has waited for, until its write or the timeout.
  struct Reservation {
    Groups groups = Groups::none;
    Timer timeout;
  };

  /// A position in the queue of each of a waiter's groups.
  class QueuePosition;
  using Queue = std::list<QueuePosition*>;
  /// The time at which the first waiter breaks the conflicting explicit locks.
  class BreakDeadline;
  /// How long dropped requests have waited for the same holds. It counts toward the lease of those holds,
  /// which callers with a shorter timeout could otherwise never break.
  struct InterruptedWait {
    std::vector<FencingToken> tokens;  ///< Ascending.
    Duration duration{};
  };

  /// See ShardNamespace.
  [[nodiscard]] bool blocks_all_waiters(InodeId inode, const ExplicitHold& hold, Groups groups) const;
  void notify_waiters(InodeId inode);
  [[nodiscard]] bool is_reserved(InodeId inode, Groups groups) const;
  void release_reservation(ReservationKey key, Groups written_groups);

  ServerContext context_;
  ShardNamespace& space_;
  PlanAdmission& admission_;
  std::map<InodeId, std::map<Groups, Queue>> queues_;  ///< None is empty.
  std::map<ReservationKey, Reservation> reservations_;
  std::map<std::pair<InodeId, Groups>, InterruptedWait> interrupted_waits_;
};

}  // namespace fieldlock
