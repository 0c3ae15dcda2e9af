#include "mount/directory_path/sqlite_locks.h"

#include <algorithm>
#include <functional>
#include <system_error>
#include <utility>
#include <vector>

#include "mount/directory_path/size_growth.h"
#include "mount/directory_path/wal_index.h"
#include "mount/operations/lock_checks.h"

namespace fieldlock::mount {
namespace {

/// Makes the writes of other mounts visible.
void refresh_file(const Request& request, OpenFile& file, InodeId inode) {
  file.record_file_lock(request.get_unchecked_options());
  drop_all_pages(request, file, inode);
  synchronize_kernel_size(request, file, inode);
}

/// Returns the locks of the database, if the holder of an index has taken the exclusive one.
std::optional<LockOwners::Owner> find_exclusive_database_owner(const Request& request,
                                                               const LockOwners::Owner& index_owner) {
  for (const InodeId inode : get_sqlite_state(index_owner).wal_files.value_or(std::vector<InodeId>{})) {
    for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(inode)) {
      if (get_sqlite_state(owner).database_lock_mode == FileLockMode::exclusive &&
          owner.unlock.owner == index_owner.unlock.owner)
        return owner;
    }
  }
  return std::nullopt;
}

/// Returns whether the holder of an index may use it, and cached pages, without a further lock call.
bool is_in_wal_transaction(const Request& request, const LockOwners::Owner& owner) {
  return get_sqlite_state(owner).wal_files &&
         (get_sqlite_state(owner).wal_lock_mask != 0 || find_exclusive_database_owner(request, owner));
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
  for (const LockOwners::Owner& owner : get_directory_path(request).sqlite_owners.list_wal_owners(inode)) {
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
    if (get_sqlite_state(owner).database_lock_mode == FileLockMode::unlocked) continue;
    if (std::ranges::none_of(get_directory_path(request).sqlite_owners.list_wal_owners(inode),
                             [&](const LockOwners::Owner& index_owner) {
                               return index_owner.unlock.owner == owner.unlock.owner;
                             }))
      confirm_locks(request, owner);
  }
}

/// Returns SqliteState::wal_files of an owner on this mount that certainly holds the dead man switch of
/// `index`, unless the index has lost stores.
std::optional<std::vector<InodeId>> find_held_wal_files(const Request& request, InodeId index) {
  if (has_lost_wal_stores(request, index)) return std::nullopt;
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(index)) {
    if (get_sqlite_state(owner).wal_files && !owner.has_lost_locks &&
        wait_for_lock_call<Duration>([&](auto callback) {
          get_locks(request).confirm_locks_async(owner.unlock, request.get_unchecked_options(),
                                                 std::move(callback));
        }))
      return get_sqlite_state(owner).wal_files;
  }
  return std::nullopt;
}

void refresh_wal_files(const Request& request, const std::vector<InodeId>& files) {
  for (const InodeId inode : files) {
    const auto file = get_directory_path(request).open_files.find_file(inode);
    if (file && file->has_handles()) refresh_file(request, *file, inode);
  }
}

/// A connection that may not write the index takes no dead man switch, but another lock for each transaction.
bool is_read_only_wal_lock(const Request& request, const FileLock& lock) {
  if (lock.kind != FileLockKind::range || !is_wal_index(request, lock.inode)) return false;
  return std::ranges::none_of(request.file_system.lock_owners.list_owners(lock.inode),
                              [&](const LockOwners::Owner& owner) {
                                return get_sqlite_state(owner).wal_files && owner.unlock.owner == lock.owner;
                              });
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
    get_directory_path(request).sqlite_owners.retire_wal_owners(lock);
    record_wal_index_reset(request, lock.inode, *files);
  }
  get_directory_path(request).sqlite_owners.exchange_wal_files(lock, std::move(files));
}

/// Precedes `unlock`. If that releases a dead man switch, the next mount needs the database's writes.
void release_wal_index(const Request& request, const FileLock& unlock) {
  if (unlock.start > dead_man_switch_offset ||
      (unlock.length != 0 && unlock.start + unlock.length <= dead_man_switch_offset))
    return;
  const auto files = get_directory_path(request).sqlite_owners.exchange_wal_files(unlock, std::nullopt);
  for (const InodeId inode : files.value_or(std::vector<InodeId>{})) {
    try {
      if (const auto file = get_directory_path(request).open_files.find_file(inode))
        file->release_write_lock();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): as in publish_writes.
    }
  }
}

/// SQLite ignores the error of an unlock, which would end the state of lost locks. Only a close may end it.
void record_wal_index_loss(const Request& request, const FileLock& lock) {
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(lock.inode)) {
    if (get_sqlite_state(owner).wal_files && owner.unlock.kind == lock.kind &&
        owner.unlock.owner == lock.owner)
      revoke_locks(request, lock);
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
  for (const LockOwners::Owner& owner : get_directory_path(request).sqlite_owners.list_database_writers()) {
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
    if (get_sqlite_state(owner).database_lock_mode != FileLockMode::exclusive ||
        !is_of_calling_process(request, owner))
      continue;
    const auto file = get_directory_path(file_system).open_files.find_file(inode);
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
  if (const auto database_name = find_database_name(request.file_system, inode))
    confirm_database_locks(request, *database_name);
}

}  // namespace

void record_journal_loss(const Request& request, InodeId inode, std::uint64_t handle) {
  FileSystem& file_system = request.file_system;
  const auto database_name = find_database_name(request.file_system, inode);
  if (!database_name || handle == 0 || is_wal_index(request, inode)) return;
  const FileHandle& journal = get_directory_path(file_system).file_handles.get_handle(handle);
  if (journal.file->get_error_count() == journal.initial_error_count) return;
  for (const LockOwners::Owner& owner :
       file_system.lock_owners.list_owners(file_system.file_names.find_named_file(*database_name))) {
    if (get_sqlite_state(owner).database_lock_mode != FileLockMode::unlocked && !owner.has_lost_locks &&
        is_of_calling_process(request, owner))
      revoke_locks(request, owner.unlock);
  }
}

void check_all_locks(const Request& request, InodeId inode, const fuse_file_info& info) {
  check_file_locks(request, inode, info);
  check_wal_owners(request, inode);
  if (info.writepage != 0) return;
  check_database_owners(request, inode);
  check_database_of(request, inode, info);
}

void DirectoryPath::run_removal(const Request& request, const EntryName& name,
                                absl::FunctionRef<void()> change) {
  if (const auto database_name = get_database_name(name))
    return run_journal_change(request, *database_name, change);
  if (!is_super_journal_name(name.name)) return change();
  const auto confirm = [&] { return confirm_database_writers(request); };
  run_within_lease(confirm, change);
  // SQLite ignores the errors of all later calls of this commit, so none would show that this one was late.
  run_after_change(confirm);
}

void run_truncation(const Request& request, InodeId inode, absl::FunctionRef<void()> change) {
  const auto database_name = find_database_name(request.file_system, inode);
  database_name ? run_journal_change(request, *database_name, change) : change();
}

bool is_database_locked(const Request& request, InodeId inode) {
  return std::ranges::any_of(request.file_system.lock_owners.list_owners(inode),
                             [](const LockOwners::Owner& owner) {
                               return get_sqlite_state(owner).database_lock_mode != FileLockMode::unlocked;
                             });
}

void drop_lost_wal_pages(const Request& request, InodeId index) {
  for (const LockOwners::Owner& owner : request.file_system.lock_owners.list_owners(index)) {
    if (!is_in_wal_transaction(request, owner)) continue;
    try {
      confirm_wal_owner(request, owner);
    } catch (const std::system_error&) {
      const std::vector<InodeId> files = *get_sqlite_state(owner).wal_files;
      for (const InodeId inode : files) {
        if (const auto file = get_directory_path(request).open_files.find_file(inode))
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
    const auto fence = confirm_fence(request, owner);
    if (fence) caller_fence = fence;
    return fence.has_value();
  });
  return caller_fence;
}

// The bytes are in the data directory before the publication is sent.
void DirectoryPath::publish_writes(const Request& request, InodeId inode, std::uint64_t handle) {
  RequestLoop::prepare_to_block();
  OpenFile& file = *file_handles.get_handle(handle).file;
  try {
    if (file.may_have_dirty_pages()) drop_all_pages(request, file, inode);
    file.release_write_lock();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

void DirectoryPath::refresh_contents(const Request& request, const FileLock& lock, std::uint64_t handle) {
  refresh_file(request, *file_handles.get_handle(handle).file, lock.inode);
  if (is_wal_index_lock(request, lock)) {
    acquire_wal_index(request, lock);
  } else if (is_read_only_wal_lock(request, lock)) {
    refresh_wal_files(request, find_wal_files(request, lock.inode));
  }
}

void DirectoryPath::prepare_lock_call(const Request& request, const FileLock& lock, bool should_wait) {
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
}

// SQLite gives up the lost range of the readers only after it has released those of a writer.
bool DirectoryPath::defers_write_error(const FileLock& unlock) { return is_database_writer_unlock(unlock); }

void DirectoryPath::adjust_lock_outcome(const Request& request, const FileLock& lock, LockOutcome& outcome) {
  // After a failed unlock, SQLite would use that lock again without a call. Its next lock reports the loss.
  const bool is_wal_unlock = lock.mode == FileLockMode::unlocked && get_wal_lock_mask(request, lock) != 0;
  if (is_wal_unlock) outcome.has_lost_writes = false;
  if (outcome.status != Status::lock_lost) return;
  record_wal_index_loss(request, lock);
  if (is_wal_unlock || is_database_writer_unlock(lock)) outcome.status = Status::ok;
}

void DirectoryPath::record_lock(const Request& request, const FileLock& lock) {
  // An acquisition writes the index back. A lock that is refused here lasts until the close.
  if (lock.mode != FileLockMode::unlocked && has_lost_wal_stores(request, lock.inode)) throw_errno(EIO);
  if (const std::uint8_t mask = get_wal_lock_mask(request, lock); mask != 0)
    sqlite_owners.record_wal_locks(lock, mask);
  if (is_database_lock(lock)) sqlite_owners.record_database_lock(lock);
}

}  // namespace fieldlock::mount
