#include "server/locking/issuer/lost_lock_leases.h"

#include <string>

#include "server/namespace/workspace.h"

namespace fieldlock {
namespace {

std::string make_row_key(LockLeaseId lease) { return make_key(RowKind::lost_lock_lease) + encode(lease); }

}  // namespace

void LostLockLeases::restore_row(const KeyValue& row) { leases_.insert(decode_row<LockLeaseId>(row.value)); }

void LostLockLeases::add_lease(LockLeaseId lease) {
  if (may_be_lost(lease)) return;
  leases_.insert(lease);
  state_.write(make_row_key(lease), encode(lease));
  if (leases_.size() > capacity_)
    state_.write(make_row_key(leases_.extract(leases_.begin()).value()), std::nullopt);
}

bool LostLockLeases::may_be_lost(LockLeaseId lease) const {
  return leases_.contains(lease) || (leases_.size() >= capacity_ && lease < *leases_.begin());
}

}  // namespace fieldlock
