#pragma once

#include <cstddef>
#include <set>

#include "common/protocol/file_lock_calls.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// Journals the lock leases of one shard that have ended while they had locks, and so refuse their fences.
///
/// It keeps the `capacity` highest ids. Once it is full, every ended lease with a lower id counts as lost
/// too. So a lost lease stays lost, however late its fence arrives.
class LostLockLeases {
 public:
  LostLockLeases(ShardState& state, std::size_t capacity) : state_(state), capacity_(capacity) {}

  /// Takes a row of RowKind::lost_lock_lease.
  void restore_row(const KeyValue& row);
  /// Writes to the current change of the shard.
  void add_lease(LockLeaseId lease);
  /// `lease` must have ended.
  [[nodiscard]] bool may_be_lost(LockLeaseId lease) const;

 private:
  ShardState& state_;
  std::size_t capacity_;
  std::set<LockLeaseId> leases_;
};

}  // namespace fieldlock
