#include "mount/operations/lock_operations.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "client/runtime/client_process.h"
#include "fieldlock/file_locks.h"
#include "mount/caller/caller_state.h"
#include "mount/operations/lock_checks.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

int get_lock_errno(Status status) {
  switch (status) {
    case Status::busy:
      return EAGAIN;
    case Status::lock_lost:
      return EIO;
    // EAGAIN and EACCES would report a conflict.
    case Status::retry:
    case Status::unknown:
    case Status::access_denied:
      return ENOLCK;
    default:
      return get_errno(status);
  }
}

/// Follows an acquisition, and makes the previous holder's writes visible. Throws ENOLCK if it cannot, and
/// then releases all of the owner's locks on the file, because their earlier modes are unknown.
void record_acquisition(const Request& request, const FileLock& lock, std::uint64_t handle) {
  LockOwners& owners = request.file_system.lock_owners;
  StorePath& contents = *request.file_system.contents;
  // A close by another thread may have removed the owner during the wait.
  owners.add_owner(lock, handle);
  try {
    update_fence(request, lock);
    if (const auto descriptor = find_locked_descriptor(request.deadline.caller_thread_id))
      owners.set_shared_descriptor(lock, *descriptor);
    contents.refresh_contents(request, lock, handle);
  } catch (const std::system_error&) {
    revoke_locks(request, lock);
    throw_errno(ENOLCK);
  }
  const bool may_write = lock.mode == FileLockMode::exclusive || contents.is_writable(handle);
  owners.record_acquisition(lock, may_write ? std::optional{contents.get_error_count(handle)} : std::nullopt);
}

/// A call of set_lock for which a request waits without a thread.
struct LockCall {
  FileLocks locks;
  FileLock lock;
  std::uint64_t handle = 0;
  bool should_wait = false;
  bool has_lost_writes = false;  ///< Under the lock that this call releases.
  std::string request_bytes;     ///< Of a wait.
  std::atomic<std::uint64_t> id = 0;
  std::atomic<bool> is_interrupted = false;
};

void interrupt_call(fuse_req_t /*handle*/, void* data) {
  auto& call = *static_cast<LockCall*>(data);
  call.is_interrupted = true;
  call.locks.cancel_wait(call.id);
}

void finish_call(const Request& request, const LockCall& call, Status status) {
  fuse_req_interrupt_func(request.handle, nullptr, nullptr);
  const bool is_unlock = call.lock.mode == FileLockMode::unlocked;
  if (status != Status::ok && status != Status::busy)
    request.file_system.lock_owners.set_confirmed_end_time(call.lock, TimePoint::min());
  if (is_unlock && request.file_system.lock_owners.has_owner(call.lock)) update_fence(request, call.lock);
  // An unlock that timed out is still sent, before any later lock.
  if (status == Status::ok || (is_unlock && status == Status::unknown)) {
    if (!is_unlock) record_acquisition(request, call.lock, call.handle);
    if (call.has_lost_writes) throw_errno(EIO);
    return request.reply_ok();
  }
  // A replacement of the mount has ended the wait. The process that serves next repeats it.
  if (RequestLoop& loop = request.file_system.loop; status == Status::busy && call.should_wait &&
                                                    fuse_req_interrupted(request.handle) == 0 &&
                                                    !loop.should_stop()) {
    fuse_reply_none(request.handle);
    loop.get_gate().repeat_request(call.request_bytes);
    return loop.wake_reader();
  }
  const bool is_cancelled =
      status == Status::retry || status == Status::unknown || (status == Status::busy && call.should_wait);
  if (is_cancelled) throw_errno(fuse_req_interrupted(request.handle) != 0 ? EINTR : ENOLCK);
  throw_errno(get_lock_errno(status));
}

/// The owner of an OFD lock is an address. The next open can reuse it before this mount has seen the release.
void wait_for_previous_owner(const Request& request, const FileLock& lock, std::uint64_t handle) {
  while (request.file_system.lock_owners.is_release_expected(lock, handle)) {
    RequestLoop::prepare_to_block();
    if (is_request_ending()) throw_errno(ENOLCK);
    std::this_thread::sleep_for(1ms);
  }
}

void set_lock(const Request& request, const FileLock& lock, std::uint64_t handle, bool should_wait) {
  FileSystem& file_system = request.file_system;
  wait_for_previous_owner(request, lock, handle);
  StorePath& contents = *file_system.contents;
  // The upgrade of an flock releases it too.
  const bool is_release = file_system.lock_owners.has_owner(lock) &&
                          (lock.mode != FileLockMode::exclusive || lock.kind == FileLockKind::flock);
  const bool lacks_space = is_release && !contents.publish_writes(request, handle);
  const bool is_whole_file = lock.start == 0 && lock.length == 0;
  // Writes that wait for space are not lost yet. After a failed unlock, SQLite would keep its other locks.
  const bool has_lost_writes =
      lock.mode == FileLockMode::unlocked &&
      (file_system.lock_owners.take_write_error(lock, contents.get_error_count(handle)) ||
       (lacks_space && is_whole_file));
  if (lock.mode != FileLockMode::unlocked) {
    if (file_system.lock_owners.has_lost_locks(lock)) throw_errno(EIO);
    file_system.lock_owners.add_owner(lock, handle);
  } else if (is_whole_file) {
    file_system.lock_owners.remove_owner(lock);
  }

  CallOptions options = request.get_caller_options();
  if (should_wait && lock.mode != FileLockMode::unlocked) options.timeout = std::chrono::milliseconds::max();
  const auto call =
      std::make_shared<LockCall>(get_locks(request), lock, handle, should_wait, has_lost_writes,
                                 should_wait ? RequestLoop::copy_current_request() : std::string{});
  fuse_req_interrupt_func(request.handle, interrupt_call, call.get());
  file_system.loop.suspend_request();
  call->id = call->locks.set_lock_async(
      lock, should_wait, options,
      [&file_system, call, kernel_request = request.handle](const Result<void>& result) {
        file_system.loop.complete_request([&file_system, call, kernel_request, status = get_status(result)] {
          // The timeout starts again after the wait.
          Request{kernel_request, file_system, RequestKind::lock}.run_handler(finish_call, *call, status);
        });
      });
  if (call->is_interrupted) call->locks.cancel_wait(call->id);
}

FileLock convert_lock(fuse_ino_t inode, const fuse_file_info& info, const struct flock& range) {
  FileLock lock{.inode = InodeId{inode},
                .mode = range.l_type == F_WRLCK ? FileLockMode::exclusive : FileLockMode::shared,
                .start = static_cast<std::uint64_t>(range.l_start),
                .length = static_cast<std::uint64_t>(range.l_len),
                .owner = info.lock_owner,
                .pid = static_cast<std::uint32_t>(range.l_pid),
                .is_open = true};
  if (range.l_type == F_UNLCK) lock.mode = FileLockMode::unlocked;
  return lock;
}

void handle_setlk(const Request& request, fuse_ino_t inode, fuse_file_info* info, struct flock* range,
                  int should_wait) {
  set_lock(request, convert_lock(inode, *info, *range), info->fh, should_wait != 0);
}

void handle_flock(const Request& request, fuse_ino_t inode, fuse_file_info* info, int operation) {
  // The kernel's lock owner is an address, which it may reuse before this mount has seen the release.
  FileLock lock{.inode = InodeId{inode},
                .mode = (operation & LOCK_EX) != 0 ? FileLockMode::exclusive : FileLockMode::shared,
                .kind = FileLockKind::flock,
                .owner = info->fh,
                .pid = static_cast<std::uint32_t>(read_process_id(request.deadline.caller_thread_id)),
                .is_open = true};
  if ((operation & LOCK_UN) != 0) lock.mode = FileLockMode::unlocked;
  set_lock(request, lock, info->fh, (operation & LOCK_NB) == 0);
}

void handle_getlk(const Request& request, fuse_ino_t inode, fuse_file_info* info, struct flock* range) {
  const FileLock lock = convert_lock(inode, *info, *range);
  wait_for_previous_owner(request, lock, info->fh);
  const auto conflict = wait_for_lock_call<std::optional<FileLockEntry>>([&](auto callback) {
    get_locks(request).find_conflict_async(lock, request.get_caller_options(), std::move(callback));
  });
  if (!conflict) throw_errno(get_lock_errno(conflict.error().status));
  struct flock reply{.l_type = F_UNLCK};
  if (const std::optional<FileLockEntry>& holder = *conflict) {
    static const std::string local_host = client::read_client_process().host;
    const bool is_local = holder->client.process && holder->client.process->host == local_host;
    reply.l_type = holder->lock.mode == FileLockMode::exclusive ? F_WRLCK : F_RDLCK;
    reply.l_start = static_cast<off_t>(holder->lock.start);
    reply.l_len = static_cast<off_t>(holder->lock.length);
    reply.l_pid = is_local ? static_cast<pid_t>(holder->lock.pid) : 0;
  }
  fuse_reply_lock(request.handle, &reply);
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = dispatch_blocking<handle_getlk, RequestKind::lock>;
  operations.setlk = dispatch_nonblocking<handle_setlk, RequestKind::lock>;
  operations.flock = dispatch_nonblocking<handle_flock, RequestKind::lock>;
}

void close_file_locks(const Request& request, InodeId inode, const fuse_file_info& info) {
  LockOwners& owners = request.file_system.lock_owners;
  bool has_lost_lock = false;
  for (const LockOwners::Owner& owner : owners.list_owners(inode)) {
    Result<void> result;
    if (is_caller(owner, info)) {
      request.file_system.contents->publish_writes(request, info.fh);
      owners.remove_owner(owner.unlock);
      result = wait_for_lock_call<void>([&](auto callback) {
        get_locks(request).set_lock_async(owner.unlock, /*should_wait=*/false,
                                          request.get_unchecked_options(), std::move(callback));
      });
    } else if (owner.handles.contains(info.fh)) {
      FileLock notice = owner.unlock;
      // A lock that outlives a close by its process belongs to a description, whose id the next open can
      // reuse.
      notice.is_open = !is_of_calling_process(request, owner);
      if (!notice.is_open) owners.record_close(owner.unlock);
      // If this is the description's last close, it returns before the kernel sends the release.
      result = wait_for_lock_call<void>([&](auto callback) {
        get_locks(request).announce_release_async(notice, request.get_unchecked_options(),
                                                  std::move(callback));
      });
    }
    has_lost_lock = has_lost_lock || has_status(result, Status::lock_lost) ||
                    (owner.has_lost_locks && (is_caller(owner, info) || owner.handles.contains(info.fh)));
  }
  if (has_lost_lock) throw_errno(EIO);
}

void release_file_locks(const Request& request, InodeId inode, const fuse_file_info& info) {
  LockOwners& owners = request.file_system.lock_owners;
  for (const LockOwners::Owner& owner : owners.list_owners(inode)) {
    if (!owner.handles.contains(info.fh)) continue;
    request.file_system.contents->publish_writes(request, info.fh);
    owners.remove_handle(owner.unlock, info.fh, [&] {
      get_locks(request).set_lock_async(owner.unlock, /*should_wait=*/false, {},
                                        [](const Result<void>& /*result*/) {});
    });
  }
}

}  // namespace fieldlock::mount
