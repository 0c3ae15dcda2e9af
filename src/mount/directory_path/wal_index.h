#pragma once

// SQLite's WAL mode reads its index, the file DATABASE-shm, through a shared mapping without a lock, and uses
// the locks of that file for DATABASE and DATABASE-wal too. That is correct only within one page cache. So
// one mount at a time may use an index.
//
// Each connection has a shared lock on one byte of the index, the "dead man switch". The first one takes it
// exclusively, resets the index, and downgrades. A mount grants the shared lock only beside a local holder,
// so all holders are on the mount of the first. SQLite repeats a refused lock for 10 s.
//
// SQLite never syncs the index, and ignores the errors of its unlocks. So the mount retains the pages of a
// failed writeback. If stores are lost nevertheless, the index is unusable until its next reset.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "fieldlock/file_lock_types.h"
#include "mount/directory_path/directory_path.h"

namespace fieldlock::mount {

/// Returns the name of the database if `name` is that of a rollback journal, a log or an index.
[[nodiscard]] std::optional<EntryName> get_database_name(const EntryName& name);

/// Returns whether `name` is that of a super-journal, whose removal commits a transaction on several
/// databases.
[[nodiscard]] bool is_super_journal_name(std::string_view name);

/// Notes `name` if it is that of a rollback journal, a log or an index. `inode` must have a node.
void record_sqlite_name(const Request& request, InodeId inode, const EntryName& name);

/// Returns whether `lock` is on exactly the range of a database that its readers share. A connection that
/// holds it exclusively uses the index without transaction locks.
[[nodiscard]] bool is_database_lock(const FileLock& lock);

/// Returns whether `lock` is the unlock of the two bytes of a database that only its writers keep locked.
[[nodiscard]] bool is_database_writer_unlock(const FileLock& lock);

inline constexpr std::uint64_t dead_man_switch_offset = 128;

[[nodiscard]] bool is_wal_index(const Request& request, InodeId inode);

/// Returns whether `lock` is on exactly the dead man switch of an index.
[[nodiscard]] bool is_wal_index_lock(const Request& request, const FileLock& lock);

/// Returns a bit for each byte of `lock`, if it is within the 8 bytes of an index that transactions lock.
[[nodiscard]] std::uint8_t get_wal_lock_mask(const Request& request, const FileLock& lock);

/// Returns whether an owner on this mount has taken the dead man switch of `inode`. It may have lost it.
[[nodiscard]] bool is_wal_index_held(const Request& request, InodeId inode);

/// Follows the exclusive acquisition of the dead man switch of `index`. `files` are from find_wal_files.
void record_wal_index_reset(const Request& request, InodeId index, const std::vector<InodeId>& files);
/// Returns whether writes to `index`, its database or its log were lost since record_wal_index_reset, and it
/// is still held. It then lists pages that the files may lack, or the reverse.
[[nodiscard]] bool has_lost_wal_stores(const Request& request, InodeId index);

/// Returns the database and the log of `index`, if they exist.
[[nodiscard]] std::vector<InodeId> find_wal_files(const Request& request, InodeId index);

/// Prints why `lock` is refused, once for each file, if another client has the index.
void report_wal_index_conflict(const Request& request, const FileLock& lock);

}  // namespace fieldlock::mount
