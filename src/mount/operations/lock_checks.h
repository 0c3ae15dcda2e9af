#pragma once

// Confirms that the callers of requests still hold their file locks. These functions neither block nor call
// the cluster for a file without locks. They throw EIO for a lost lock, and EAGAIN if the request must end.

#include <absl/functional/function_ref.h>

#include <future>
#include <optional>
#include <utility>
#include <vector>

#include "fieldlock/file_locks.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

inline FileLocks get_locks(const Request& request) { return FileLocks{request.file_system.lock_client}; }

/// Passes a callback to `start`, and waits for its result until the request must end.
template <class Value, class Start>
Result<Value> wait_for_lock_call(Start start) {
  std::promise<Result<Value>> promise;
  std::future<Result<Value>> future = promise.get_future();
  start(
      [promise = std::move(promise)](Result<Value> result) mutable { promise.set_value(std::move(result)); });
  if (poll_until_deadline(
          [&](Duration duration) { return future.wait_for(duration) == std::future_status::ready; }))
    return future.get();
  return std::unexpected(Error{.status = Status::unknown});
}

[[nodiscard]] bool is_of_calling_process(const Request& request, const LockOwners::Owner& owner);
/// Returns whether `info` names `owner`.
[[nodiscard]] bool is_caller(const LockOwners::Owner& owner, const fuse_file_info& info);

/// Returns whether `owner` holds a lock.
bool confirm_locks(const Request& request, const LockOwners::Owner& owner);

/// Calls `check_owner`, which returns whether an owner holds a lock, for the owners that have locked `inode`
/// through the handle of `info` or are its lock owner. If those hold none, the calling process's owners
/// follow. A writeback has no caller, so every owner counts under which the file may be written. A request
/// without a handle passes an empty `info`.
void check_owners(const Request& request, InodeId inode, const fuse_file_info& info,
                  absl::FunctionRef<bool(const LockOwners::Owner&)> check_owner);
/// Confirms the locks of those owners.
void check_file_locks(const Request& request, InodeId inode, const fuse_file_info& info);

/// Precedes a change of the kernel's pages of `inode`. An owner that has lost a lock reads those without a
/// request, and must not see later bytes beside earlier ones. So this confirms the locks of every owner
/// of a range. An flock is exempt, because idle processes hold those for long.
void check_range_owners(const Request& request, InodeId inode);
/// Follows a change of the locks of the owner of `lock`. It sends no message.
void update_fence(const Request& request, const FileLock& lock);
/// Precedes a change of contents. Like check_file_locks and check_range_owners, but it also confirms the
/// calling process's locks of other files. Returns the fences of those, and of the owners that check_owners
/// selects.
[[nodiscard]] std::vector<LockFence> confirm_write_fences(const Request& request, InodeId inode,
                                                          const fuse_file_info& info);
/// Returns the fences of the owners under which `inode` may be written. It confirms none, and never waits.
[[nodiscard]] std::vector<LockFence> list_writeback_fences(const Request& request, InodeId inode);

/// Releases all locks of the owner of `lock` on its file. They then count as lost.
void revoke_locks(const Request& request, const FileLock& lock);

}  // namespace fieldlock::mount
