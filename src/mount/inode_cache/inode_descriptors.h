#pragma once

// Opens the kernel's inodes of this process's own mount.

#include <sys/types.h>

#include "fieldlock/types.h"

namespace fieldlock::mount {

/// The working directory must be on the mount.
[[nodiscard]] int open_node(InodeId inode, int flags);

/// For a thread with its own descriptor table. ThreadSanitizer would take a call of close for a race with the
/// other threads' descriptor of the same number. It preserves errno.
void close_descriptor(int descriptor);

/// It sends no request to any file system.
[[nodiscard]] bool is_inode(int directory, const char* name, dev_t device, InodeId inode);

/// Reopens with O_PATH one of the descriptors of `thread_id` that refers to `inode` on `device`. Returns -1
/// if it cannot.
[[nodiscard]] int open_thread_descriptor(pid_t thread_id, dev_t device, InodeId inode);

}  // namespace fieldlock::mount
