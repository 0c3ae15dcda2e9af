#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "fieldlock/client.h"
#include "fieldlock/file_lock_types.h"

namespace fieldlock {

/// The file locks of one session, which are those of flock and fcntl on the mounts. The session renews them
/// in the background, and releases them when it closes. docs/reference/file-locks.md describes them. All
/// methods are thread-safe. The Client must outlive every call.
class FileLocks {
 public:
  explicit FileLocks(Client& client) : session_(client.session_.get()) {}

  /// Sets the owner's mode in the range, which also converts and unlocks. A failed call acquires nothing.
  ///
  /// - Status::busy: another owner has a conflicting lock; with `should_wait`, until the timeout.
  /// - Status::deadlock: the wait would close a cycle among the owners of this file, or with `is_open` of any
  /// files.
  /// - Status::lock_lost: the owner has lost locks in this file. An unlock of them ends that state.
  /// - Status::unknown: the timeout passed. An unlock still applies later.
  ///
  /// A timeout of 30 days or more never passes.
  [[nodiscard]] Result<void> set_lock(const FileLock& lock, bool should_wait,
                                      const CallOptions& options = {}) const;
  /// Returns the argument of cancel_wait.
  std::uint64_t set_lock_async(const FileLock& lock, bool should_wait, const CallOptions& options,
                               Callback<void> callback) const;
  /// Makes the call end within 200 ms, as at its timeout. It may still succeed. If the owner repeats the
  /// call within 1 s, it keeps its position among the waiters.
  void cancel_wait(std::uint64_t call_id) const;
  void cancel_all_waits() const;

  /// Returns a lock of another owner that conflicts with `lock`, as F_GETLK does.
  [[nodiscard]] Result<std::optional<FileLockEntry>> find_conflict(const FileLock& lock,
                                                                   const CallOptions& options = {}) const;
  void find_conflict_async(const FileLock& lock, const CallOptions& options,
                           Callback<std::optional<FileLockEntry>> callback) const;

  /// Returns for how long, from the start of this call, the locks of the inode, kind and owner of `lock` are
  /// certain to last. It waits only while the renewals are overdue. Fails with Status::lock_lost, or with
  /// Status::no_locks if the owner has none.
  [[nodiscard]] Result<std::chrono::nanoseconds> confirm_locks(const FileLock& lock,
                                                               const CallOptions& options = {}) const;
  void confirm_locks_async(const FileLock& lock, const CallOptions& options,
                           Callback<std::chrono::nanoseconds> callback) const;

  /// Returns the fence of the locks of the inode, kind and owner of `lock`, for CallOptions::lock_fences of
  /// any session. It sends no message. Fails as confirm_locks does.
  [[nodiscard]] Result<LockFence> get_lock_fence(const FileLock& lock) const;
  void get_lock_fence_async(const FileLock& lock, Callback<LockFence> callback) const;

  [[nodiscard]] Result<FileLockReport> list_locks(InodeId inode, const CallOptions& options = {}) const;

  /// For mounts: the owner of `lock` may be about to unlock. For a moment, calls that do not wait for its
  /// locks are repeated before they report a conflict. Without `is_open`, they no longer count in a deadlock
  /// across files.
  void announce_release_async(const FileLock& lock, const CallOptions& options,
                              Callback<void> callback) const;

 private:
  Client::Session* session_;
};

}  // namespace fieldlock
