#pragma once

// What /proc reports about a thread that waits for a reply. Each function returns false if it cannot tell.

#include <sys/types.h>

#include <cstddef>

namespace fieldlock::mount {

[[nodiscard]] bool is_own_thread(pid_t thread_id);

/// Returns whether a pending signal will terminate the thread when its system call returns.
[[nodiscard]] bool has_fatal_signal(pid_t thread_id);

/// Returns whether the thread's getattr request comes from a permission check, which uses only the mode and
/// the owner. The request itself equals that of a stat, so this reads the thread's kernel stack.
[[nodiscard]] bool is_in_permission_check(pid_t thread_id);

/// Returns the size argument of the thread's write or pwrite call, or 0 if it cannot tell.
[[nodiscard]] std::size_t find_write_size(pid_t thread_id);

/// Returns whether the thread calls pwritev2 with RWF_APPEND, which a write request does not show.
[[nodiscard]] bool has_append_argument(pid_t thread_id);

}  // namespace fieldlock::mount
