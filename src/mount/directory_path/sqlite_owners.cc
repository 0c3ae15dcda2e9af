#include "mount/directory_path/sqlite_owners.h"

#include <utility>

namespace fieldlock::mount {
namespace {

SqliteState& access_state(LockOwners::Owner& owner) {
  auto* state = std::any_cast<SqliteState>(&owner.content_state);
  return state != nullptr ? *state : owner.content_state.emplace<SqliteState>();
}

}  // namespace

SqliteState get_sqlite_state(const LockOwners::Owner& owner) {
  const auto* state = std::any_cast<SqliteState>(&owner.content_state);
  return state != nullptr ? *state : SqliteState{};
}

std::optional<std::vector<InodeId>> SqliteOwners::exchange_wal_files(
    const FileLock& lock, std::optional<std::vector<InodeId>> files) {
  const std::scoped_lock guard{mutex_};
  std::optional<std::vector<InodeId>> previous_files;
  owners_.visit_owner(lock, [&](LockOwners::Owner& owner) {
    previous_files = std::exchange(access_state(owner).wal_files, files);
    for (const InodeId inode : previous_files.value_or(std::vector<InodeId>{}))
      wal_owners_.erase({inode, lock.inode, lock.owner});
    for (const InodeId inode : files.value_or(std::vector<InodeId>{}))
      wal_owners_.emplace(inode, lock.inode, lock.owner);
  });
  return previous_files;
}

void SqliteOwners::retire_wal_owners(const FileLock& lock) {
  for (const LockOwners::Owner& listed : owners_.list_owners(lock.inode)) {
    if (listed.unlock.owner == lock.owner) continue;
    owners_.visit_owner(listed.unlock, [](LockOwners::Owner& owner) {
      if (access_state(owner).wal_files) owner.error_count.reset();
    });
  }
}

void SqliteOwners::record_wal_locks(const FileLock& lock, std::uint8_t mask) {
  owners_.visit_owner(lock, [&](LockOwners::Owner& owner) {
    std::uint8_t& held_mask = access_state(owner).wal_lock_mask;
    held_mask = lock.mode == FileLockMode::unlocked ? held_mask & ~mask : held_mask | mask;
  });
}

void SqliteOwners::record_database_lock(const FileLock& lock) {
  owners_.visit_owner(lock,
                      [&](LockOwners::Owner& owner) { access_state(owner).database_lock_mode = lock.mode; });
}

std::vector<LockOwners::Owner> SqliteOwners::list_database_writers() {
  return owners_.select_owners([](const LockOwners::Owner& owner) {
    return get_sqlite_state(owner).database_lock_mode == FileLockMode::exclusive;
  });
}

std::vector<LockOwners::Owner> SqliteOwners::list_wal_owners(InodeId inode) {
  std::vector<LockOwners::Owner> owners;
  const std::scoped_lock guard{mutex_};
  for (auto entry = wal_owners_.lower_bound({inode, InodeId{}, 0});
       entry != wal_owners_.end() && std::get<0>(*entry) == inode;) {
    const std::size_t previous_count = owners.size();
    owners_.visit_owner({.inode = std::get<1>(*entry), .owner = std::get<2>(*entry)},
                        [&](LockOwners::Owner& owner) {
                          if (access_state(owner).wal_files) owners.push_back(owner);
                        });
    entry = owners.size() != previous_count ? std::next(entry) : wal_owners_.erase(entry);
  }
  return owners;
}

}  // namespace fieldlock::mount
