#pragma once

#include <span>
#include <vector>

#include "server/mesh/routing/router.h"

namespace fieldlock {

/// Keeps explicit lockers away from all inodes of one writer while it exists. Otherwise a writer can starve,
/// because each of its inodes is locked again while it waits for another.
///
/// It queues for one inode at a time, by ascending number, so writers and the lockers behind their
/// reservations form no cycle. A reservation needs renewals, so a failed coordinator delays lockers briefly.
class OrderedReservations {
 public:
  OrderedReservations(ServerContext context, Router& router, ClientId client)
      : context_(context), router_(router), client_(client) {}

  /// Returns whether `lock` writes a group that can be locked explicitly.
  [[nodiscard]] static bool is_reservable(const LockRequest& lock);

  /// `locks` must outlive the task.
  Task<> reserve_inodes(std::span<const LockRequest> locks);

 private:
  Task<> renew_reservation(ShardId shard, std::vector<LockRequest> locks);

  ServerContext context_;
  Router& router_;
  ClientId client_;
  TaskScope renewals_;
};

}  // namespace fieldlock
