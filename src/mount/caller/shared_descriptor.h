#pragma once

#include <sys/types.h>

#include <optional>

#include "fieldlock/types.h"

namespace fieldlock::mount {

/// A descriptor of an open file description with an `flock` or OFD lock. Every process that has inherited it
/// holds that lock.
struct SharedDescriptor {
  pid_t process_id = 0;
  int number = 0;
};

/// Returns the descriptor that a thread has passed to its current call of `flock` or of an OFD lock. That is
/// its parent's, if they share the description, because the command `flock NUMBER` exits at once.
[[nodiscard]] std::optional<SharedDescriptor> find_locked_descriptor(pid_t thread_id);

/// Returns whether a thread has the description of `descriptor` under the same number, and that is of
/// `inode`.
[[nodiscard]] bool has_shared_descriptor(pid_t thread_id, SharedDescriptor descriptor, InodeId inode);

}  // namespace fieldlock::mount
