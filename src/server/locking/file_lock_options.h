#pragma once

#include <cstddef>

#include "common/base/clock.h"

namespace fieldlock {

struct FileLockOptions {
  /// A client's lease on a shard is overdue after this long without a renewal, or after this many grant
  /// leases if that is longer. Another client's conflicting call then ends it.
  Duration min_lease_duration = 10s;
  int min_grant_lease_count = 4;
  /// An overdue lease with locks ends after this long at one authority, even without a conflict.
  Duration max_overdue_duration = std::chrono::hours{1};
  /// See LostLockLeases. It is positive, and must never grow for an existing shard.
  std::size_t lost_lease_capacity = 16'384;
  /// Leases age in steps of this length.
  Duration sweep_interval = 250ms;
  /// A waiter that does not claim its turn within this time leaves the queue, until it asks again.
  Duration offer_duration = 1s;
  /// Later waiters may overtake a blocked one when it has waited this long, and at each doubling of that.
  Duration first_overtaking_age = 10s;
  /// After a change of authority, waiters have this long to queue again before any of them is served.
  Duration requeue_duration = 1s;
  Duration max_poll_duration = 4s;
  /// Ending leases yield to other work after this many holds and waits.
  std::size_t slice_lock_count = 1024;
  /// A search for waiters that can proceed yields after this many comparisons of ranges.
  std::size_t slice_comparison_count = 32'768;
  // These two count held and awaited ranges on one shard. The second also counts leases.
  std::size_t max_client_range_count = 65'536;
  std::size_t max_range_count = 1'048'576;
  /// Up to this many ranges of a client may exceed max_range_count, by as many again.
  std::size_t light_client_range_count = 16;
};

}  // namespace fieldlock
