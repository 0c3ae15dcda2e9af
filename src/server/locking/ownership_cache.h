#pragma once

#include <optional>

#include "common/base/task.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// This server's cached values of the ownership of directories, against which its authorities check
/// permissions.
class OwnershipCache {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~OwnershipCache() = default;
  /// Returns the ownership of `directory` if a cached value is valid at the scheduler's current time.
  [[nodiscard]] virtual std::optional<OwnershipGroup> find_ownership(InodeId directory) = 0;
  /// During a chmod, a cached value is replaced by a lower bound: the directory's owner, group and special
  /// bits, and a subset of its access bits. What that permits, the directory permits. Using it requests a
  /// cached value.
  [[nodiscard]] virtual std::optional<OwnershipGroup> find_ownership_lower_bound(InodeId directory) = 0;
  /// Returns whether the cached ownership of `inode`, which a client gave as a directory, is another type's.
  [[nodiscard]] virtual bool is_cached_non_directory(InodeId /*inode*/) { return false; }
  /// Requests a cached value, and ends when the authority has answered, with or without one. Concurrent calls
  /// share one request. The task may be destroyed at any time.
  virtual Task<> fetch_ownership(InodeId directory) = 0;
};

}  // namespace fieldlock
