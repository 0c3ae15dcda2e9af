#pragma once

// A staged transaction takes effect when its last row is proposed, and no plan runs at that moment. So each
// shard that could be the last one repeats the permission check that the coordinator made without a lock.

#include <optional>

#include "server/locking/ownership_cache.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// Returns the condition under which `directory` permits `credentials` to do what `ownership` permits.
[[nodiscard]] OwnershipCondition make_ownership_condition(InodeId directory, const OwnershipGroup& ownership,
                                                          const Credentials& credentials);

/// Returns the cached ownership of `directory`, or else its lower bound.
[[nodiscard]] std::optional<OwnershipGroup> find_ownership_or_bound(OwnershipCache& cache, InodeId directory);

/// Returns whether `condition` is known to hold now.
[[nodiscard]] bool verify_condition(const OwnershipCondition& condition, Workspace& workspace,
                                    OwnershipCache& cache);

}  // namespace fieldlock
