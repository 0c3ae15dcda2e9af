#pragma once

// The checks of file locks, with the rules for SQLite's files. See lock_checks.h and wal_index.h.

#include <absl/functional/function_ref.h>

#include <optional>

#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Like check_file_locks. It also confirms the locks of the SQLite database to which `inode` belongs.
void check_all_locks(const Request& request, InodeId inode, const fuse_file_info& info);

/// Like check_all_locks, and returns the fence of one of those locks. They all share one lock lease.
[[nodiscard]] std::optional<FileLockFence> get_file_lock_fence(const Request& request, InodeId inode,
                                                               const fuse_file_info& info);

// SQLite takes no lock on a journal or a log, which the next holder of the database may be using. So this and
// DirectoryPath::run_removal let `change` send its calls only while the calling process holds its locks of
// that database. They throw EIO if it has lost one, or writes to the database under an exclusive one.
void run_truncation(const Request& request, InodeId inode, absl::FunctionRef<void()> change);

/// Returns whether an owner on this mount has taken SQLite's lock of `inode`. It may have lost it.
[[nodiscard]] bool is_database_locked(const Request& request, InodeId inode);

/// Precedes the reply with a page of `index`. A transaction that has lost its locks or stores could look up
/// the wrong version of a page there, so its next read of the database or the log must reach the mount.
void drop_lost_wal_pages(const Request& request, InodeId index);

/// If `inode` is a rollback journal or a log that has lost writes since the open of `handle`, revokes the
/// calling process's lock of the database. SQLite would take the shorter file for a complete one.
void record_journal_loss(const Request& request, InodeId inode, std::uint64_t handle);

}  // namespace fieldlock::mount
