#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "mount/operations/lock_owners.h"

namespace fieldlock::mount {

/// The LockOwners::Owner::content_state of this path.
struct SqliteState {
  /// The database and its log, while the owner holds the dead man switch of their index. See wal_index.h.
  std::optional<std::vector<InodeId>> wal_files;
  std::uint8_t wal_lock_mask = 0;  ///< The transaction locks that its calls have taken and not released.
  FileLockMode database_lock_mode = FileLockMode::unlocked;  ///< See is_database_lock.
};

[[nodiscard]] SqliteState get_sqlite_state(const LockOwners::Owner& owner);

/// Keeps the SqliteState of lock owners. The inode, kind and owner of `lock` select one. Thread-safe.
class SqliteOwners {
 public:
  explicit SqliteOwners(LockOwners& owners) : owners_(owners) {}

  /// Returns the previous value.
  std::optional<std::vector<InodeId>> exchange_wal_files(const FileLock& lock,
                                                         std::optional<std::vector<InodeId>> files);
  /// `lock` is an exclusive dead man switch, so all other holders have lost theirs. They no longer count as
  /// writers.
  void retire_wal_owners(const FileLock& lock);
  /// Applies the mode of `lock` to the bits `mask` of SqliteState::wal_lock_mask.
  void record_wal_locks(const FileLock& lock, std::uint8_t mask);
  void record_database_lock(const FileLock& lock);

  /// Returns the owners, on any file, whose `database_lock_mode` is exclusive.
  [[nodiscard]] std::vector<LockOwners::Owner> list_database_writers();
  /// Returns the owners that have `inode` in their `wal_files`.
  [[nodiscard]] std::vector<LockOwners::Owner> list_wal_owners(InodeId inode);

 private:
  LockOwners& owners_;
  std::mutex mutex_;
  /// Each of an owner's `wal_files`, with its index and its id.
  std::set<std::tuple<InodeId, InodeId, std::uint64_t>> wal_owners_;
};

}  // namespace fieldlock::mount
