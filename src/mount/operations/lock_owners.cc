#include "mount/operations/lock_owners.h"

#include <algorithm>
#include <utility>

#include "common/protocol/file_lock_calls.h"

namespace fieldlock::mount {

void LockOwners::add_owner(const FileLock& lock, std::uint64_t handle) {
  const std::scoped_lock guard{mutex_};
  Owner& owner = owners_[get_key(lock)];
  owner.unlock = {
      .inode = lock.inode, .mode = FileLockMode::unlocked, .kind = lock.kind, .owner = lock.owner};
  owner.handles.insert(handle);
  owner.process_id = static_cast<pid_t>(lock.pid);
  is_empty_ = false;
}

void LockOwners::remove_owner(const FileLock& lock) {
  const std::scoped_lock guard{mutex_};
  if (auto owner = owners_.extract(get_key(lock))) replace_wal_files(owner.mapped(), std::nullopt);
  is_empty_ = owners_.empty();
}

bool LockOwners::has_owner(const FileLock& lock) {
  const std::scoped_lock guard{mutex_};
  return owners_.contains(get_key(lock));
}

void LockOwners::remove_handle(const FileLock& lock, std::uint64_t handle,
                               const std::function<void()>& unlock) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  if (owner == owners_.end() || owner->second.handles.erase(handle) == 0 || !owner->second.handles.empty())
    return;
  unlock();
  replace_wal_files(owner->second, std::nullopt);
  owners_.erase(owner);
  is_empty_ = owners_.empty();
}

void LockOwners::record_acquisition(const FileLock& lock, std::optional<std::uint64_t> error_count) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  if (owner == owners_.end()) return;
  owner->second.has_acquired = true;
  if (!owner->second.error_count) owner->second.error_count = error_count;
}

bool LockOwners::take_write_error(const FileLock& lock, std::uint64_t error_count) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  return owner != owners_.end() && owner->second.error_count &&
         std::exchange(owner->second.error_count, error_count) != error_count;
}

void LockOwners::record_failure(const FileLock& lock, const std::function<void(const FileLock&)>& unlock) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  if (owner == owners_.end()) return;
  unlock(owner->second.unlock);
  owner->second.has_lost_locks = owner->second.has_acquired;
}

bool LockOwners::has_lost_locks(const FileLock& lock) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  return owner != owners_.end() && owner->second.has_lost_locks;
}

void LockOwners::record_close(const FileLock& lock) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  if (owner == owners_.end()) return;
  owner->second.close_time = BootClock::now();
  // All processes of other PID namespaces have the id 0.
  if (owner->second.process_id != 0) owner->second.is_description = true;
}

bool LockOwners::is_release_expected(const FileLock& lock, std::uint64_t handle, TimePoint request_time) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  if (owner == owners_.end() || owner->second.handles.contains(handle)) return false;
  return owner->second.is_description ||
         std::min(owner->second.close_time, request_time) > BootClock::now() - release_notice_duration;
}

std::optional<std::vector<InodeId>> LockOwners::exchange_wal_files(
    const FileLock& lock, std::optional<std::vector<InodeId>> files) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  return owner != owners_.end() ? replace_wal_files(owner->second, std::move(files)) : std::nullopt;
}

std::optional<std::vector<InodeId>> LockOwners::replace_wal_files(Owner& owner,
                                                                  std::optional<std::vector<InodeId>> files) {
  for (const InodeId inode : owner.wal_files.value_or(std::vector<InodeId>{}))
    wal_owners_.erase({inode, get_key(owner.unlock)});
  for (const InodeId inode : files.value_or(std::vector<InodeId>{}))
    wal_owners_.emplace(inode, get_key(owner.unlock));
  return std::exchange(owner.wal_files, std::move(files));
}

auto LockOwners::list_wal_owners(InodeId inode) -> std::vector<Owner> {
  std::vector<Owner> owners;
  if (is_empty_) return owners;
  const std::scoped_lock guard{mutex_};
  for (auto entry = wal_owners_.lower_bound({inode, Key{}});
       entry != wal_owners_.end() && entry->first == inode; ++entry)
    owners.push_back(owners_.at(entry->second));
  return owners;
}

auto LockOwners::list_database_writers() -> std::vector<Owner> {
  std::vector<Owner> writers;
  const std::scoped_lock guard{mutex_};
  for (const auto& [key, owner] : owners_) {
    if (owner.database_lock_mode == FileLockMode::exclusive) writers.push_back(owner);
  }
  return writers;
}

void LockOwners::retire_wal_owners(const FileLock& lock) {
  const std::scoped_lock guard{mutex_};
  for (auto owner = owners_.lower_bound(Key{lock.inode, FileLockKind{}, 0});
       owner != owners_.end() && owner->second.unlock.inode == lock.inode; ++owner) {
    if (owner->first != get_key(lock) && owner->second.wal_files) owner->second.error_count.reset();
  }
}

void LockOwners::record_wal_locks(const FileLock& lock, std::uint8_t mask) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  if (owner == owners_.end()) return;
  std::uint8_t& held_mask = owner->second.wal_lock_mask;
  held_mask = lock.mode == FileLockMode::unlocked ? held_mask & ~mask : held_mask | mask;
}

void LockOwners::record_database_lock(const FileLock& lock) {
  const std::scoped_lock guard{mutex_};
  if (const auto owner = owners_.find(get_key(lock)); owner != owners_.end())
    owner->second.database_lock_mode = lock.mode;
}

void LockOwners::set_confirmed_end_time(const FileLock& lock, TimePoint time) {
  const std::scoped_lock guard{mutex_};
  if (const auto owner = owners_.find(get_key(lock)); owner != owners_.end())
    owner->second.confirmed_end_time = time;
}

auto LockOwners::list_owners(InodeId inode) -> std::vector<Owner> {
  std::vector<Owner> owners;
  if (is_empty_) return owners;
  const std::scoped_lock guard{mutex_};
  for (auto owner = owners_.lower_bound(Key{inode, FileLockKind{}, 0});
       owner != owners_.end() && owner->second.unlock.inode == inode; ++owner) {
    owners.push_back(owner->second);
  }
  return owners;
}

}  // namespace fieldlock::mount
