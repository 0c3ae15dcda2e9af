#include "mount/operations/lock_operations.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "client/runtime/client_process.h"
#include "common/protocol/permissions.h"
#include "fieldlock/file_locks.h"
#include "mount/caller/caller_state.h"
#include "mount/directory_path/size_growth.h"
#include "mount/directory_path/wal_index.h"

namespace fieldlock::mount {
namespace {

FileLocks get_locks(const Request& request) { return FileLocks{request.file_system.lock_client}; }

OpenFile& get_file(const Request& request, std::uint64_t handle) {
  return *request.file_system.file_handles.get_handle(handle).file;
}

/// Passes a callback to `start`, and waits for its result until the request must end.
template <class Value, class Start>
Result<Value> wait_for_result(Start start) {
  std::promise<Result<Value>> promise;
  std::future<Result<Value>> future = promise.get_future();
  start(
      [promise = std::move(promise)](Result<Value> result) mutable { promise.set_value(std::move(result)); });
  if (poll_until_deadline(
          [&](Duration duration) { return future.wait_for(duration) == std::future_status::ready; }))
    return future.get();
  return std::unexpected(Error{.status = Status::unknown});
}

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

/// Precedes the release of a range. It does not fail: the bytes are in the data directory before the
/// publication is sent, and any loss raises the file's error count.
void publish_writes(const Request& request, InodeId inode, std::uint64_t handle) {
  RequestLoop::prepare_to_block();
  OpenFile& file = get_file(request, handle);
  try {
    if (file.may_have_dirty_pages()) drop_all_pages(request, file, inode);
    file.release_write_lock();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

/// Makes the writes of other mounts visible.
void refresh_file(const Request& request, OpenFile& file, InodeId inode) {
  file.record_file_lock(request.get_unchecked_options());
  drop_all_pages(request, file, inode);
  synchronize_kernel_size(request, file, inode);
}

/// Callers outside this process's PID namespace count as one process.
bool is_of_calling_process(const Request& request, const LockOwners::Owner& owner) {
  const pid_t thread_id = request.deadline.caller_thread_id;
  if (thread_id == 0 || owner.process_id == 0) return thread_id == owner.process_id;
  return is_thread_of(owner.process_id, thread_id);
}

/// Waits like wait_for_result for the confirmation of an owner's locks. Returns nothing if it holds none.
template <class Value, class Start>
std::optional<Value> wait_for_confirmation(Start start) {
  Result<Value> result = wait_for_result<Value>(std::move(start));
  if (result) return *result;
  if (has_status(result, Status::no_locks)) return std::nullopt;
  throw_errno(has_status(result, Status::lock_lost) ? EIO : EAGAIN);
}

/// Returns the earliest end of the locks of `owner`, if it holds any. Throws if it has lost one.
std::optional<TimePoint> confirm_lease(const Request& request, const LockOwners::Owner& owner) {
  if (owner.has_lost_locks) throw_errno(EIO);
  const TimePoint start_time = BootClock::now();
  if (start_time < owner.confirmed_end_time) return owner.confirmed_end_time;
  const auto duration = wait_for_confirmation<Duration>([&](auto callback) {
    get_locks(request).confirm_locks_async(owner.unlock, request.get_unchecked_options(),
                                           std::move(callback));
  });
  if (!duration) return std::nullopt;
  request.file_system.lock_owners.set_confirmed_end_time(owner.unlock, start_time + *duration);
  return start_time + *duration;
}

/// Returns whether `owner` holds a lock. Throws if it has lost one.
bool confirm_locks(const Request& request, const LockOwners::Owner& owner) {
  return confirm_lease(request, owner).has_value();
}

/// Returns the locks of the database, if the holder of an index has taken the exclusive one.
std::optional<LockOwners::Owner> find_exclusive_database_owner(const Request& request,
                                                               const LockOwners::Owner& index_owner) {
  for (const InodeId inode : index_owner.wal_files.value_or(std::vector<InodeId>{})) {
    for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(inode)) {
      if (owner.database_lock_mode == FileLockMode::exclusive &&
          owner.unlock.owner == index_owner.unlock.owner)
        return owner;
    }
  }
  return std::nullopt;
}

/// Returns whether the holder of an index may use it, and cached pages, without a further lock call.
bool is_in_wal_transaction(const Request& request, const LockOwners::Owner& owner) {
  return owner.wal_files && (owner.wal_lock_mask != 0 || find_exclusive_database_owner(request, owner));
}

/// Like confirm_locks, for the holder of an index. Also throws if it has lost stores, or the exclusive lock
/// of the database, which can have another lease.
bool confirm_wal_owner(const Request& request, const LockOwners::Owner& owner) {
  if (has_lost_wal_stores(request, owner.unlock.inode)) throw_errno(EIO);
  if (const auto database_owner = find_exclusive_database_owner(request, owner))
    confirm_locks(request, *database_owner);
  return confirm_locks(request, owner);
}

/// Throws if `inode` is a database or a log, and the caller's process has lost the locks or stores of its
/// index. So it does while another process is in a transaction after such a loss, because that reads the
/// pages that any caller brings into the cache.
void check_wal_owners(const Request& request, InodeId inode) {
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_wal_owners(inode)) {
    const bool is_own = is_of_calling_process(request, owner);
    if (!is_own && !is_in_wal_transaction(request, owner)) continue;
    if (!confirm_wal_owner(request, owner) && is_own) throw_errno(EIO);
  }
}

/// Throws while any process has lost a lock of the database `inode` and holds no index. It is then in a
/// transaction, which reads the pages that any caller brings into the cache.
void check_database_owners(const Request& request, InodeId inode) {
  LockOwners& owners = request.file_system.lock_owners;
  for (const LockOwners::Owner& owner : owners.list_owners(inode)) {
    if (owner.database_lock_mode == FileLockMode::unlocked) continue;
    if (std::ranges::none_of(owners.list_wal_owners(inode), [&](const LockOwners::Owner& index_owner) {
          return index_owner.unlock.owner == owner.unlock.owner;
        }))
      confirm_locks(request, owner);
  }
}

/// Returns Owner::wal_files of an owner on this mount that certainly holds the dead man switch of `index`,
/// unless the index has lost stores.
std::optional<std::vector<InodeId>> find_held_wal_files(const Request& request, InodeId index) {
  if (has_lost_wal_stores(request, index)) return std::nullopt;
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(index)) {
    if (owner.wal_files && !owner.has_lost_locks && wait_for_result<Duration>([&](auto callback) {
          get_locks(request).confirm_locks_async(owner.unlock, request.get_unchecked_options(),
                                                 std::move(callback));
        }))
      return owner.wal_files;
  }
  return std::nullopt;
}

void refresh_wal_files(const Request& request, const std::vector<InodeId>& files) {
  for (const InodeId inode : files) {
    const auto file = request.file_system.open_files.find_file(inode);
    if (file && file->has_handles()) refresh_file(request, *file, inode);
  }
}

/// A connection that may not write the index takes no dead man switch, but another lock for each transaction.
bool is_read_only_wal_lock(const Request& request, const FileLock& lock) {
  if (lock.kind != FileLockKind::range || !is_wal_index(request, lock.inode)) return false;
  return std::ranges::none_of(
      request.file_system.lock_owners.list_owners(lock.inode),
      [&](const LockOwners::Owner& owner) { return owner.wal_files && owner.unlock.owner == lock.owner; });
}

/// Follows the acquisition of a dead man switch. Throws if another mount may hold it too, or if an owner that
/// has lost it is in a transaction, whose stores to the index no request shows.
void acquire_wal_index(const Request& request, const FileLock& lock) {
  const bool is_first = lock.mode == FileLockMode::exclusive;
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(lock.inode)) {
    if (is_first && owner.unlock.owner != lock.owner && is_in_wal_transaction(request, owner))
      throw_errno(ENOLCK);
  }
  auto files = is_first ? find_wal_files(request, lock.inode) : find_held_wal_files(request, lock.inode);
  if (!files) throw_errno(ENOLCK);
  if (is_first) {
    refresh_wal_files(request, *files);
    request.file_system.lock_owners.retire_wal_owners(lock);
    record_wal_index_reset(request, lock.inode, *files);
  }
  request.file_system.lock_owners.exchange_wal_files(lock, std::move(files));
}

/// Precedes `unlock`. If that releases a dead man switch, the next mount needs the database's writes.
void release_wal_index(const Request& request, const FileLock& unlock) {
  if (unlock.start > dead_man_switch_offset ||
      (unlock.length != 0 && unlock.start + unlock.length <= dead_man_switch_offset))
    return;
  const auto files = request.file_system.lock_owners.exchange_wal_files(unlock, std::nullopt);
  for (const InodeId inode : files.value_or(std::vector<InodeId>{})) {
    try {
      if (const auto file = request.file_system.open_files.find_file(inode)) file->release_write_lock();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): as in publish_writes.
    }
  }
}

/// Releases all locks of the owner of `lock` on its file. They then count as lost.
void revoke_locks(const Request& request, const FileLock& lock) {
  request.file_system.lock_owners.record_failure(lock, [&](const FileLock& unlock) {
    get_locks(request).set_lock_async(unlock, /*should_wait=*/false, {},
                                      [](const Result<void>& /*result*/) {});
  });
}

/// SQLite ignores the error of an unlock, which would end the state of lost locks. Only a close may end it.
void record_wal_index_loss(const Request& request, const FileLock& lock) {
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(lock.inode)) {
    if (owner.wal_files && owner.unlock.kind == lock.kind && owner.unlock.owner == lock.owner)
      revoke_locks(request, lock);
  }
}

/// Follows an acquisition, and makes the previous holder's writes visible. Throws ENOLCK if it cannot, and
/// then releases all of the owner's locks on the file, because their earlier modes are unknown.
void record_acquisition(const Request& request, const FileLock& lock, std::uint64_t handle) {
  LockOwners& owners = request.file_system.lock_owners;
  // A close by another thread may have removed the owner during the wait.
  owners.add_owner(lock, handle);
  try {
    refresh_file(request, get_file(request, handle), lock.inode);
    if (is_wal_index_lock(request, lock)) {
      acquire_wal_index(request, lock);
    } else if (is_read_only_wal_lock(request, lock)) {
      refresh_wal_files(request, find_wal_files(request, lock.inode));
    }
  } catch (const std::system_error&) {
    revoke_locks(request, lock);
    throw_errno(ENOLCK);
  }
  const FileHandle& locked = request.file_system.file_handles.get_handle(handle);
  const bool may_write = lock.mode == FileLockMode::exclusive || locked.mode.is_writable;
  owners.record_acquisition(lock, may_write ? std::optional{locked.file->get_error_count()} : std::nullopt);
}

/// A call of set_lock for which a request waits without a thread.
struct LockCall {
  FileLocks locks;
  FileLock lock;
  std::uint64_t handle = 0;
  bool should_wait = false;
  bool has_lost_writes = false;  ///< Under the lock that this call releases.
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
  // After a failed unlock, SQLite would use that lock again without a call. Its next lock reports the loss.
  const std::uint8_t wal_lock_mask = get_wal_lock_mask(request, call.lock);
  const bool is_wal_unlock = is_unlock && wal_lock_mask != 0;
  if (status == Status::lock_lost) record_wal_index_loss(request, call.lock);
  if (status != Status::ok && status != Status::busy)
    request.file_system.lock_owners.set_confirmed_end_time(call.lock, TimePoint::min());
  // SQLite gives up the lost range of the readers only after it has released those of a writer.
  const bool may_hide_loss = is_wal_unlock || is_database_writer_unlock(call.lock);
  // An unlock that timed out is still sent, before any later lock.
  if (status == Status::ok || (is_unlock && status == Status::unknown) ||
      (may_hide_loss && status == Status::lock_lost)) {
    if (!is_unlock) record_acquisition(request, call.lock, call.handle);
    // An acquisition writes the index back. A lock that is refused here lasts until the close.
    if (is_unlock ? call.has_lost_writes && !is_wal_unlock : has_lost_wal_stores(request, call.lock.inode))
      throw_errno(EIO);
    if (wal_lock_mask != 0) request.file_system.lock_owners.record_wal_locks(call.lock, wal_lock_mask);
    if (is_database_lock(call.lock)) request.file_system.lock_owners.record_database_lock(call.lock);
    return request.reply_ok();
  }
  const bool is_cancelled =
      status == Status::retry || status == Status::unknown || (status == Status::busy && call.should_wait);
  if (is_cancelled) throw_errno(call.is_interrupted ? EINTR : ENOLCK);
  throw_errno(get_lock_errno(status));
}

/// The owner of an OFD lock is an address. The next open can reuse it before this mount has seen the release.
void wait_for_previous_owner(const Request& request, const FileLock& lock, std::uint64_t handle) {
  while (request.file_system.lock_owners.is_release_expected(lock, handle, request.start_time)) {
    RequestLoop::prepare_to_block();
    if (is_request_ending()) throw_errno(ENOLCK);
    std::this_thread::sleep_for(1ms);
  }
}

/// The kernel has checked the mode of `handle` at its open.
CallOptions get_lock_options(const Request& request, InodeId inode, std::uint64_t handle) {
  const bool is_writable = request.file_system.file_handles.get_handle(handle).mode.is_writable;
  return request.get_caller_options({{inode, is_writable ? write_access : read_access}});
}

void set_lock(const Request& request, const FileLock& lock, std::uint64_t handle, bool should_wait) {
  FileSystem& file_system = request.file_system;
  wait_for_previous_owner(request, lock, handle);
  if (lock.mode == FileLockMode::unlocked) release_wal_index(request, lock);
  if (lock.mode == FileLockMode::shared && is_wal_index_lock(request, lock) &&
      !find_held_wal_files(request, lock.inode)) {
    report_wal_index_conflict(request, lock);
    throw_errno(should_wait ? ENOLCK : EAGAIN);
  }
  // Under an exclusive lock of the database, SQLite deletes a log that its index shows as checkpointed.
  try {
    if (lock.mode == FileLockMode::exclusive) check_wal_owners(request, lock.inode);
  } catch (const std::system_error& error) {
    throw_errno(is_timeout(error.code().value()) ? ENOLCK : error.code().value());
  }
  // The upgrade of an flock releases it too.
  if (file_system.lock_owners.has_owner(lock) &&
      (lock.mode != FileLockMode::exclusive || lock.kind == FileLockKind::flock)) {
    publish_writes(request, lock.inode, handle);
  }
  const bool has_lost_writes =
      lock.mode == FileLockMode::unlocked && !is_database_writer_unlock(lock) &&
      file_system.lock_owners.take_write_error(lock, get_file(request, handle).get_error_count());
  if (lock.mode != FileLockMode::unlocked) {
    if (file_system.lock_owners.has_lost_locks(lock)) throw_errno(EIO);
    file_system.lock_owners.add_owner(lock, handle);
  } else if (lock.start == 0 && lock.length == 0) {
    file_system.lock_owners.remove_owner(lock);
  }

  CallOptions options = get_lock_options(request, lock.inode, handle);
  if (should_wait && lock.mode != FileLockMode::unlocked) options.timeout = std::chrono::milliseconds::max();
  const auto call =
      std::make_shared<LockCall>(get_locks(request), lock, handle, should_wait, has_lost_writes);
  fuse_req_interrupt_func(request.handle, interrupt_call, call.get());
  file_system.loop.suspend_request();
  call->id = call->locks.set_lock_async(
      lock, should_wait, options,
      [&file_system, call, kernel_request = request.handle](const Result<void>& result) {
        file_system.loop.complete_request([&file_system, call, kernel_request, status = get_status(result)] {
          // The timeout starts again after the wait.
          Request{kernel_request, file_system}.run_handler(finish_call, *call, status);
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
  const auto conflict = wait_for_result<std::optional<FileLockEntry>>([&](auto callback) {
    get_locks(request).find_conflict_async(lock, get_lock_options(request, lock.inode, info->fh),
                                           std::move(callback));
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

bool is_caller(const LockOwners::Owner& owner, const fuse_file_info& info) {
  return owner.unlock.kind == FileLockKind::range && owner.unlock.owner == info.lock_owner;
}

/// Calls `check_owner` for the owners that check_file_locks describes. It returns whether one holds a lock.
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

/// If `inode` is a rollback journal or a log that has lost writes since the open of `handle`, revokes the
/// calling process's lock of the database. SQLite would take the shorter file for a complete one.
void record_journal_loss(const Request& request, InodeId inode, std::uint64_t handle) {
  FileSystem& file_system = request.file_system;
  const auto database_name = file_system.nodes.find_database_name(inode);
  if (!database_name || handle == 0 || is_wal_index(request, inode)) return;
  const FileHandle& journal = file_system.file_handles.get_handle(handle);
  if (journal.file->get_error_count() == journal.initial_error_count) return;
  for (const LockOwners::Owner& owner :
       file_system.lock_owners.list_owners(file_system.file_names.find_named_file(*database_name))) {
    if (owner.database_lock_mode != FileLockMode::unlocked && !owner.has_lost_locks &&
        is_of_calling_process(request, owner))
      revoke_locks(request, owner.unlock);
  }
}

/// Returns the earliest end of the calling process's locks of the file `database_name`, or TimePoint::max()
/// if it has none. Throws if it has lost one.
TimePoint confirm_database_locks(const Request& request, const EntryName& database_name) {
  TimePoint min_end_time = TimePoint::max();
  check_owners(request, request.file_system.file_names.find_named_file(database_name), {},
               [&](const LockOwners::Owner& owner) {
                 const std::optional<TimePoint> end_time = confirm_lease(request, owner);
                 min_end_time = std::min(min_end_time, end_time.value_or(TimePoint::max()));
                 return end_time.has_value();
               });
  return min_end_time;
}

/// The same for all databases that it has locked exclusively.
TimePoint confirm_database_writers(const Request& request) {
  TimePoint min_end_time = TimePoint::max();
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_database_writers()) {
    if (is_of_calling_process(request, owner))
      min_end_time = std::min(min_end_time, confirm_lease(request, owner).value_or(TimePoint::max()));
  }
  return min_end_time;
}

/// Precedes the end of a journal or log. If the database has lost writes under the calling process's
/// exclusive lock, revokes that lock. With synchronous=OFF, SQLite would otherwise give up the only means to
/// recover.
void publish_database_writes(const Request& request, const EntryName& database_name) {
  FileSystem& file_system = request.file_system;
  const InodeId inode = file_system.file_names.find_named_file(database_name);
  for (const LockOwners::Owner& owner : file_system.lock_owners.list_owners(inode)) {
    if (owner.database_lock_mode != FileLockMode::exclusive || !is_of_calling_process(request, owner))
      continue;
    const auto file = file_system.open_files.find_file(inode);
    if (!file || !owner.error_count || !confirm_locks(request, owner)) continue;
    file->release_write_lock();
    if (file->get_error_count() != owner.error_count) revoke_locks(request, owner.unlock);
  }
}

/// Runs `change` in a LeaseScope, if `confirm` finds any lock.
void run_within_lease(const std::function<TimePoint()>& confirm, absl::FunctionRef<void()> change) {
  if (confirm() == TimePoint::max()) return change();
  try {
    const LeaseScope scope{confirm};
    change();
  } catch (const std::system_error& error) {
    // The scope reports a lost lock like a timeout.
    if (is_timeout(error.code().value()) && !is_request_ending()) run_after_change(confirm);
    throw;
  }
}

void run_journal_change(const Request& request, const EntryName& database_name,
                        absl::FunctionRef<void()> change) {
  publish_database_writes(request, database_name);
  run_within_lease([&] { return confirm_database_locks(request, database_name); }, change);
}

/// Calls confirm_database_locks if `inode` is a rollback journal, a log or an index.
void check_database_of(const Request& request, InodeId inode, const fuse_file_info& info) {
  record_journal_loss(request, inode, info.fh);
  if (const auto database_name = request.file_system.nodes.find_database_name(inode))
    confirm_database_locks(request, *database_name);
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = dispatch_blocking<handle_getlk>;
  operations.setlk = dispatch_nonblocking<handle_setlk>;
  operations.flock = dispatch_nonblocking<handle_flock>;
}

void check_file_locks(const Request& request, InodeId inode, const fuse_file_info& info) {
  check_owners(request, inode, info,
               [&](const LockOwners::Owner& owner) { return confirm_locks(request, owner); });
  check_wal_owners(request, inode);
  if (info.writepage != 0) return;
  check_database_owners(request, inode);
  check_database_of(request, inode, info);
}

void run_removal(const Request& request, const EntryName& name, absl::FunctionRef<void()> change) {
  if (const auto database_name = get_database_name(name))
    return run_journal_change(request, *database_name, change);
  if (!is_super_journal_name(name.name)) return change();
  const auto confirm = [&] { return confirm_database_writers(request); };
  run_within_lease(confirm, change);
  // SQLite ignores the errors of all later calls of this commit, so none would show that this one was late.
  run_after_change(confirm);
}

void run_truncation(const Request& request, InodeId inode, absl::FunctionRef<void()> change) {
  const auto database_name = request.file_system.nodes.find_database_name(inode);
  database_name ? run_journal_change(request, *database_name, change) : change();
}

bool is_database_locked(const Request& request, InodeId inode) {
  return std::ranges::any_of(
      request.file_system.lock_owners.list_owners(inode),
      [](const LockOwners::Owner& owner) { return owner.database_lock_mode != FileLockMode::unlocked; });
}

void drop_lost_wal_pages(const Request& request, InodeId index) {
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(index)) {
    if (!is_in_wal_transaction(request, owner)) continue;
    try {
      confirm_wal_owner(request, owner);
    } catch (const std::system_error&) {
      for (const InodeId inode : *owner.wal_files) {
        if (const auto file = request.file_system.open_files.find_file(inode))
          drop_all_pages(request, *file, inode);
      }
    }
  }
}

std::optional<FileLockFence> get_file_lock_fence(const Request& request, InodeId inode,
                                                 const fuse_file_info& info) {
  check_wal_owners(request, inode);
  check_database_of(request, inode, info);
  std::optional<FileLockFence> caller_fence;
  check_owners(request, inode, info, [&](const LockOwners::Owner& owner) {
    const auto fence = wait_for_confirmation<FileLockFence>([&](auto callback) {
      get_locks(request).get_fence_async(owner.unlock, request.get_unchecked_options(), std::move(callback));
    });
    if (fence) caller_fence = fence;
    return fence.has_value();
  });
  return caller_fence;
}

void close_file_locks(const Request& request, InodeId inode, const fuse_file_info& info) {
  record_journal_loss(request, inode, info.fh);
  LockOwners& owners = request.file_system.lock_owners;
  bool has_lost_lock = false;
  for (const LockOwners::Owner& owner : owners.list_owners(inode)) {
    Result<void> result;
    if (is_caller(owner, info)) {
      release_wal_index(request, owner.unlock);
      publish_writes(request, inode, info.fh);
      owners.remove_owner(owner.unlock);
      result = wait_for_result<void>([&](auto callback) {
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
      result = wait_for_result<void>([&](auto callback) {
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
    if (owner.handles.size() == 1) release_wal_index(request, owner.unlock);
    publish_writes(request, inode, info.fh);
    owners.remove_handle(owner.unlock, info.fh, [&] {
      get_locks(request).set_lock_async(owner.unlock, /*should_wait=*/false, {},
                                        [](const Result<void>& /*result*/) {});
    });
  }
}

}  // namespace fieldlock::mount
