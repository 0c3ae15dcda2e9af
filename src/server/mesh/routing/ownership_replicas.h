#pragma once

#include <optional>

#include "common/base/task.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// This server's replicas of the ownership of directories, against which its authorities check permissions.
class OwnershipReplicas {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~OwnershipReplicas() = default;
  /// Returns the ownership of `directory` if a replica is valid at the scheduler's current time.
  [[nodiscard]] virtual std::optional<OwnershipGroup> find_ownership(InodeId directory) = 0;
  /// During a chmod, a replica is replaced by a lower bound: the directory's owner, group and special bits,
  /// and a subset of its access bits. What that permits, the directory permits. Using it requests a replica.
  [[nodiscard]] virtual std::optional<OwnershipGroup> find_ownership_lower_bound(InodeId directory) = 0;
  /// Requests a replica, and ends when the authority has answered, with or without one. Concurrent calls
  /// share one request. The task may be destroyed at any time.
  virtual Task<> fetch_ownership(InodeId directory) = 0;
};

}  // namespace fieldlock
