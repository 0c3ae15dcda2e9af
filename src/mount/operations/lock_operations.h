#pragma once

// The requests on file locks, and what the other requests on a file do for them. docs/reference/file-locks.md
// describes the behaviour. These functions neither block nor call the cluster for a file without locks.

#include "mount/operations/file_system.h"

namespace fieldlock::mount {

void add_lock_operations(fuse_lowlevel_ops& operations);

/// Ends the locks of the closing process. Throws EIO if it had lost one, or if the handle has.
void close_file_locks(const Request& request, InodeId inode, const fuse_file_info& info);

/// Ends the locks of the released open file description.
void release_file_locks(const Request& request, InodeId inode, const fuse_file_info& info);

}  // namespace fieldlock::mount
