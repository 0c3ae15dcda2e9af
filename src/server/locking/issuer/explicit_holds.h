#pragma once

#include <span>
#include <vector>

#include "common/protocol/lock_key.h"
#include "server/namespace/rows.h"

namespace fieldlock {

/// Covers the round trips between the end of a writer's wait and its write, which may come from another
/// shard.
inline constexpr Duration reservation_duration = 250ms;

[[nodiscard]] bool concerns_explicit_locks(const LockRequest& request);
[[nodiscard]] bool conflicts(const ExplicitHold& hold, ClientId client, const LockRequest& request);
/// Takes from `holds` whatever conflicts with `locks`. Returns whether there was any such hold.
[[nodiscard]] bool drop_conflicting_holds(std::vector<ExplicitHold>& holds, ClientId client,
                                          std::span<const LockRequest> locks);

}  // namespace fieldlock
