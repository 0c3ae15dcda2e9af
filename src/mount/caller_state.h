#pragma once

// What /proc reports about a thread that waits for a reply. Each function returns false if it cannot tell.

#include <sys/types.h>

#include <cstddef>

#include "mount/call_site.h"

namespace fieldlock::mount {

[[nodiscard]] bool is_own_thread(pid_t thread_id);

/// Returns whether a pending signal will terminate the thread when its system call returns.
[[nodiscard]] bool has_fatal_signal(pid_t thread_id);

/// Reads the kernel stack of a thread that has sent a getattr or a lookup.
[[nodiscard]] CallSite read_call_site(pid_t thread_id);

/// Returns the size argument of the thread's write or pwrite call, or 0 if it cannot tell.
[[nodiscard]] std::size_t find_write_size(pid_t thread_id);

/// Returns whether the thread calls pwritev2 with RWF_APPEND, which a write request does not show.
[[nodiscard]] bool has_append_argument(pid_t thread_id);

}  // namespace fieldlock::mount
