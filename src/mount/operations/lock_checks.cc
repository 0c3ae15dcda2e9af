#include "mount/operations/lock_checks.h"

#include <algorithm>
#include <vector>

#include "mount/caller/caller_state.h"

namespace fieldlock::mount {
namespace {

/// Waits like wait_for_lock_call for the confirmation of an owner's locks. Returns nothing if it holds none.
template <class Value, class Start>
std::optional<Value> wait_for_confirmation(Start start) {
  Result<Value> result = wait_for_lock_call<Value>(std::move(start));
  if (result) return *result;
  if (has_status(result, Status::no_locks)) return std::nullopt;
  throw_errno(has_status(result, Status::lock_lost) ? EIO : EAGAIN);
}

void add_fence(std::vector<LockFence>& fences, const LockOwners::Owner& owner) {
  if (owner.fence && std::ranges::count(fences, *owner.fence) == 0) fences.push_back(*owner.fence);
}

}  // namespace

bool is_of_calling_process(const Request& request, const LockOwners::Owner& owner) {
  const pid_t thread_id = request.deadline.caller_thread_id;
  return thread_id != 0 && is_thread_of(owner.process_id, thread_id);
}

bool confirm_locks(const Request& request, const LockOwners::Owner& owner) {
  if (owner.has_lost_locks) throw_errno(EIO);
  const TimePoint start_time = BootClock::now();
  if (start_time < owner.confirmed_end_time) return true;
  const auto duration = wait_for_confirmation<Duration>([&](auto callback) {
    get_locks(request).confirm_locks_async(owner.unlock, request.get_unchecked_options(),
                                           std::move(callback));
  });
  if (!duration) return false;
  request.file_system.lock_owners.set_confirmed_end_time(owner.unlock, start_time + *duration);
  return true;
}

void revoke_locks(const Request& request, const FileLock& lock) {
  request.file_system.lock_owners.record_failure(lock, [&](const FileLock& unlock) {
    get_locks(request).set_lock_async(unlock, /*should_wait=*/false, {},
                                      [](const Result<void>& /*result*/) {});
  });
}

bool is_caller(const LockOwners::Owner& owner, const fuse_file_info& info) {
  return owner.unlock.kind == FileLockKind::range && owner.unlock.owner == info.lock_owner;
}

void check_owners(const Request& request, InodeId inode, const fuse_file_info& info,
                  absl::FunctionRef<bool(const LockOwners::Owner&)> check_owner) {
  const std::vector<LockOwners::Owner> owners = request.file_system.lock_owners.list_owners(inode);
  const auto check_selected = [&](const auto& is_selected) {
    bool holds_lock = false;
    for (const LockOwners::Owner& owner : owners) {
      if (!is_selected(owner)) continue;
      if (owner.has_lost_locks) throw_errno(EIO);
      holds_lock = check_owner(owner) || holds_lock;
    }
    return holds_lock;
  };
  const auto is_named = [&](const LockOwners::Owner& owner) {
    return owner.handles.contains(info.fh) || is_caller(owner, info);
  };
  if (info.writepage != 0) {
    check_selected([](const LockOwners::Owner& owner) { return owner.error_count.has_value(); });
  } else if (!check_selected(is_named)) {
    // Only direct I/O names its lock owner, and a truncation by path or by O_TRUNC has no handle either.
    check_selected([&](const LockOwners::Owner& owner) {
      return !is_named(owner) && is_of_calling_process(request, owner);
    });
  }
}

void check_file_locks(const Request& request, InodeId inode, const fuse_file_info& info) {
  check_owners(request, inode, info,
               [&](const LockOwners::Owner& owner) { return confirm_locks(request, owner); });
}

void check_range_owners(const Request& request, InodeId inode) {
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(inode)) {
    if (owner.fence && owner.unlock.kind == FileLockKind::range) confirm_locks(request, owner);
  }
}

void update_fence(const Request& request, const FileLock& lock) {
  RequestLoop::prepare_to_block();
  const Result<LockFence> fence = get_locks(request).get_lock_fence(lock);
  if (fence || has_status(fence, Status::no_locks)) {
    request.file_system.lock_owners.set_fence(lock, fence ? std::optional{*fence} : std::nullopt);
  } else if (lock.mode != FileLockMode::unlocked) {
    throw_errno(EIO);
  }
}

std::vector<LockFence> confirm_write_fences(const Request& request, InodeId inode,
                                            const fuse_file_info& info) {
  std::vector<LockFence> fences;
  const auto confirm_owner = [&](const LockOwners::Owner& owner) {
    const bool holds_lock = confirm_locks(request, owner);
    if (holds_lock) add_fence(fences, owner);
    return holds_lock;
  };
  check_range_owners(request, inode);
  check_owners(request, inode, info, confirm_owner);
  std::ranges::for_each(request.file_system.lock_owners.list_fenced_owners(request.deadline.caller_thread_id),
                        confirm_owner);
  return fences;
}

std::vector<LockFence> list_writeback_fences(const Request& request, InodeId inode) {
  std::vector<LockFence> fences;
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(inode)) {
    if (owner.error_count) add_fence(fences, owner);
  }
  return fences;
}

}  // namespace fieldlock::mount
