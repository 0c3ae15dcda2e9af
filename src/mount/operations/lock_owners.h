#pragma once

#include <sys/types.h>

#include <absl/functional/function_ref.h>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/file_lock_types.h"
#include "mount/caller/shared_descriptor.h"

namespace fieldlock::mount {

struct SavedOwner;

/// The owners on this mount that may hold file locks. Thread-safe.
///
/// FUSE reports no unlock for the locks of an open file description, and does not tell them from those of a
/// process. But each close by a process names it and ends its locks. So an owner that remains at the release
/// of the handles through which it locked is a description.
class LockOwners {
 public:
  struct Owner {
    FileLock unlock;  ///< Of the whole file.
    std::set<std::uint64_t> handles;
    pid_t process_id = 0;                             ///< That last locked.
    TimePoint confirmed_end_time = TimePoint::min();  ///< Its locks cannot be lost before this time.
    bool is_description = false;                      ///< It has outlived a close by its process.
    /// StorePath::get_error_count when it first acquired a lock under which it may write, or last reported
    /// one.
    std::optional<std::uint64_t> error_count;
    bool has_acquired = false;
    bool has_lost_locks = false;     ///< This mount has released them without the owner's request.
    std::optional<LockFence> fence;  ///< While it holds or has lost a lock.
    std::optional<SharedDescriptor> shared_descriptor;
  };

  // In these, the inode, kind and owner of `lock` select the owner.
  void add_owner(const FileLock& lock, std::uint64_t handle);
  void remove_owner(const FileLock& lock);
  [[nodiscard]] bool has_owner(const FileLock& lock);
  /// If that was the owner's last handle, removes the owner and calls `unlock` before it can be added again.
  void remove_handle(const FileLock& lock, std::uint64_t handle, const std::function<void()>& unlock);
  /// `error_count` is the file's, and is absent if `lock` only permits reading.
  void record_acquisition(const FileLock& lock, std::optional<std::uint64_t> error_count);
  /// Returns whether writes were lost under the owner's locks since the previous call.
  [[nodiscard]] bool take_write_error(const FileLock& lock, std::uint64_t error_count);
  /// Calls `unlock` with the owner's unlock. An owner with earlier locks has lost them until its removal.
  void record_failure(const FileLock& lock, const std::function<void(const FileLock&)>& unlock);
  [[nodiscard]] bool has_lost_locks(const FileLock& lock);
  /// Follows a close of one of the owner's handles that did not name the owner, and came from its process.
  void record_close(const FileLock& lock);
  /// Returns whether the owner may be a closed description, whose id the kernel has reused for `handle`.
  [[nodiscard]] bool is_release_expected(const FileLock& lock, std::uint64_t handle);
  /// Runs `action` under the lock of this table, if the owner exists.
  void visit_owner(const FileLock& lock, absl::FunctionRef<void(Owner&)> action);
  void set_fence(const FileLock& lock, std::optional<LockFence> fence);
  /// The owner's fence then also applies to the processes that have inherited `descriptor`.
  void set_shared_descriptor(const FileLock& lock, SharedDescriptor descriptor);
  void set_confirmed_end_time(const FileLock& lock, TimePoint time);

  [[nodiscard]] std::vector<Owner> list_owners(InodeId inode);
  /// Returns an owner for each distinct fence of the process of `thread_id`, and of its inherited locks.
  [[nodiscard]] std::vector<Owner> list_fenced_owners(pid_t thread_id);

  [[nodiscard]] std::size_t get_owner_count();

  [[nodiscard]] std::vector<SavedOwner> save_state();
  void restore_state(const std::vector<SavedOwner>& saved);

 private:
  using Key = std::tuple<InodeId, FileLockKind, std::uint64_t>;

  [[nodiscard]] static Key get_key(const FileLock& lock) { return {lock.inode, lock.kind, lock.owner}; }

  // These two need `mutex_`.
  void replace_fence(Owner& owner, std::optional<LockFence> fence);
  void erase_owner(std::map<Key, Owner>::iterator owner);

  std::mutex mutex_;
  std::map<Key, Owner> owners_;
  /// The owners with a fence, by their process.
  std::map<pid_t, std::map<LockFence, std::set<Key>>> fenced_owners_;
  std::set<Key> shared_owners_;  ///< Those with a `shared_descriptor`.
  std::atomic<bool> is_empty_ = true;
};

}  // namespace fieldlock::mount
