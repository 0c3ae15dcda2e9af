#include "server/locking/issuer/ordered_reservations.h"

#include <map>

#include "server/locking/issuer/explicit_holds.h"

namespace fieldlock {

bool OrderedReservations::is_reservable(const LockRequest& lock) {
  return concerns_explicit_locks(lock) && lock.intent >= LockIntent::write;
}

Task<> OrderedReservations::reserve_inodes(std::span<const LockRequest> locks) {
  context_.counters.record("txn.reserved_in_order");
  std::map<InodeId, std::vector<LockRequest>> locks_by_inode;
  for (const LockRequest& lock : locks) {
    if (is_reservable(lock)) locks_by_inode[lock.key.inode].push_back(lock);
  }
  for (const auto& [inode, inode_locks] : locks_by_inode) {
    const ShardId shard = inode_locks.front().key.shard;
    co_await router_.call(shard, RecallRequest{client_, inode_locks, BarrierMode::reserve});
    renewals_.spawn(renew_reservation(shard, inode_locks));
  }
}

Task<> OrderedReservations::renew_reservation(ShardId shard, std::vector<LockRequest> locks) {
  while (true) {
    co_await sleep_for(context_.scheduler, reservation_duration / 4);
    co_await router_.call(shard, RecallRequest{client_, locks, BarrierMode::renew});
  }
}

}  // namespace fieldlock
