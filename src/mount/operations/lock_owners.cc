#include "mount/operations/lock_owners.h"

#include <algorithm>
#include <utility>

#include "mount/caller/caller_state.h"
#include "mount/operations/saved_handles.h"

namespace fieldlock::mount {

void LockOwners::add_owner(const FileLock& lock, std::uint64_t handle) {
  const std::scoped_lock guard{mutex_};
  Owner& owner = owners_[get_key(lock)];
  owner.unlock = {
      .inode = lock.inode, .mode = FileLockMode::unlocked, .kind = lock.kind, .owner = lock.owner};
  owner.handles.insert(handle);
  const std::optional<LockFence> fence = owner.fence;
  replace_fence(owner, std::nullopt);
  owner.process_id = static_cast<pid_t>(lock.pid);
  replace_fence(owner, fence);
  is_empty_ = false;
}

void LockOwners::remove_owner(const FileLock& lock) {
  const std::scoped_lock guard{mutex_};
  if (const auto owner = owners_.find(get_key(lock)); owner != owners_.end()) erase_owner(owner);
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
  erase_owner(owner);
}

void LockOwners::erase_owner(std::map<Key, Owner>::iterator owner) {
  replace_fence(owner->second, std::nullopt);
  shared_owners_.erase(owner->first);
  owners_.erase(owner);
  is_empty_ = owners_.empty();
}

void LockOwners::replace_fence(Owner& owner, std::optional<LockFence> fence) {
  if (owner.fence) {
    auto& keys_by_fence = fenced_owners_.at(owner.process_id);
    std::set<Key>& keys = keys_by_fence.at(*owner.fence);
    keys.erase(get_key(owner.unlock));
    if (keys.empty()) keys_by_fence.erase(*owner.fence);
    if (keys_by_fence.empty()) fenced_owners_.erase(owner.process_id);
  }
  owner.fence = fence;
  if (fence) fenced_owners_[owner.process_id][*fence].insert(get_key(owner.unlock));
}

void LockOwners::set_fence(const FileLock& lock, std::optional<LockFence> fence) {
  visit_owner(lock, [&](Owner& owner) { replace_fence(owner, fence); });
}

void LockOwners::set_shared_descriptor(const FileLock& lock, SharedDescriptor descriptor) {
  // Each costs every mutation on the mount a system call.
  constexpr std::size_t max_shared_owner_count = 256;
  visit_owner(lock, [&](Owner& owner) {
    if (shared_owners_.size() == max_shared_owner_count) return;
    owner.shared_descriptor = descriptor;
    shared_owners_.insert(get_key(lock));
  });
}

auto LockOwners::list_fenced_owners(pid_t thread_id) -> std::vector<Owner> {
  // A test of one process costs a system call, and reading a thread's process from /proc about as much as
  // this many.
  constexpr std::size_t max_tested_process_count = 32;
  std::vector<Owner> owners;
  if (is_empty_ || thread_id == 0) return owners;
  std::unique_lock guard{mutex_};
  auto process = fenced_owners_.find(thread_id);
  if (process == fenced_owners_.end() && fenced_owners_.size() <= max_tested_process_count) {
    process = std::ranges::find_if(fenced_owners_,
                                   [&](const auto& item) { return is_thread_of(item.first, thread_id); });
  } else if (process == fenced_owners_.end()) {
    guard.unlock();
    const pid_t process_id = read_process_id(thread_id);
    guard.lock();
    process = fenced_owners_.find(process_id);
  }
  if (process != fenced_owners_.end()) {
    for (const auto& [fence, keys] : process->second) owners.push_back(owners_.at(*keys.begin()));
  }
  for (const Key& key : shared_owners_) {
    const Owner& owner = owners_.at(key);
    if (owner.fence && std::ranges::count(owners, owner.fence, &Owner::fence) == 0 &&
        has_shared_descriptor(thread_id, *owner.shared_descriptor, owner.unlock.inode))
      owners.push_back(owner);
  }
  return owners;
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
  owner->second.is_description = true;
}

bool LockOwners::is_release_expected(const FileLock& lock, std::uint64_t handle) {
  const std::scoped_lock guard{mutex_};
  const auto owner = owners_.find(get_key(lock));
  return owner != owners_.end() && !owner->second.handles.contains(handle) && owner->second.is_description;
}

void LockOwners::visit_owner(const FileLock& lock, absl::FunctionRef<void(Owner&)> action) {
  const std::scoped_lock guard{mutex_};
  if (const auto owner = owners_.find(get_key(lock)); owner != owners_.end()) action(owner->second);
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

std::size_t LockOwners::get_owner_count() {
  const std::scoped_lock guard{mutex_};
  return owners_.size();
}

std::vector<SavedOwner> LockOwners::save_state() {
  std::vector<SavedOwner> saved;
  const std::scoped_lock guard{mutex_};
  for (const auto& [key, owner] : owners_) {
    saved.push_back({owner.unlock,
                     {owner.handles.begin(), owner.handles.end()},
                     owner.process_id,
                     owner.is_description,
                     owner.error_count,
                     owner.has_acquired,
                     owner.has_lost_locks,
                     owner.fence,
                     owner.shared_descriptor});
  }
  return saved;
}

void LockOwners::restore_state(const std::vector<SavedOwner>& saved) {
  const std::scoped_lock guard{mutex_};
  for (const SavedOwner& entry : saved) {
    Owner& owner = owners_[get_key(entry.unlock)] = {.unlock = entry.unlock,
                                                     .handles = {entry.handles.begin(), entry.handles.end()},
                                                     .process_id = entry.process_id,
                                                     .is_description = entry.is_description,
                                                     .error_count = entry.error_count,
                                                     .has_acquired = entry.has_acquired,
                                                     .has_lost_locks = entry.has_lost_locks,
                                                     .shared_descriptor = entry.shared_descriptor};
    replace_fence(owner, entry.fence);
    if (owner.shared_descriptor) shared_owners_.insert(get_key(owner.unlock));
  }
  is_empty_ = owners_.empty();
}

}  // namespace fieldlock::mount
