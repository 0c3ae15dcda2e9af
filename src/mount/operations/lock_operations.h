#pragma once

// The requests on file locks, and what the other requests on a file do for them. docs/reference/file-locks.md
// describes the behaviour. These functions neither block nor call the cluster for a file without locks.

#include <absl/functional/function_ref.h>

#include <optional>

#include "mount/operations/file_system.h"

namespace fieldlock::mount {

void add_lock_operations(fuse_lowlevel_ops& operations);

/// Throws EIO if a lock was lost that was taken through the handle of `info`, or by its lock owner. If those
/// hold none, the locks of the calling process count. A writeback has no caller, so every lock counts under
/// which the file may be written. A request without a handle passes an empty `info`.
void check_file_locks(const Request& request, InodeId inode, const fuse_file_info& info);

/// Like check_file_locks, and returns the fence of one of those locks. They all share one lock lease.
[[nodiscard]] std::optional<FileLockFence> get_file_lock_fence(const Request& request, InodeId inode,
                                                               const fuse_file_info& info);

// SQLite takes no lock on a journal or a log, which the next holder of the database may be using. So these
// two let `change` send its calls only while the calling process holds its locks of that database. They throw
// EIO if it has lost one, or writes to the database under an exclusive one.
void run_removal(const Request& request, const EntryName& name, absl::FunctionRef<void()> change);
void run_truncation(const Request& request, InodeId inode, absl::FunctionRef<void()> change);

/// Returns whether an owner on this mount has taken SQLite's lock of `inode`. It may have lost it.
[[nodiscard]] bool is_database_locked(const Request& request, InodeId inode);

/// Precedes the reply with a page of `index`. A transaction that has lost its locks or stores could look up
/// the wrong version of a page there, so its next read of the database or the log must reach the mount.
void drop_lost_wal_pages(const Request& request, InodeId index);

/// Ends the locks of the closing process. Throws EIO if it had lost one, or if the handle has.
void close_file_locks(const Request& request, InodeId inode, const fuse_file_info& info);

/// Ends the locks of the released open file description.
void release_file_locks(const Request& request, InodeId inode, const fuse_file_info& info);

}  // namespace fieldlock::mount
