#pragma once

// What /proc reports about a thread that waits for a reply. A function that cannot tell returns false or
// nothing.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/types.h"

#include "mount/caller/call_site.h"
#include "mount/caller/rename_call.h"

namespace fieldlock::mount {

[[nodiscard]] bool is_thread_of(pid_t process_id, pid_t thread_id);
[[nodiscard]] bool is_own_thread(pid_t thread_id);
/// Gives this thread its own descriptor table, with only the standard streams. If it shared the descriptor of
/// /dev/fuse, then after a SIGKILL it could wait forever for its own process's reply.
[[nodiscard]] bool isolate_descriptors();

/// Returns `thread_id` itself if /proc does not show that thread.
[[nodiscard]] pid_t read_process_id(pid_t thread_id);
/// Returns 0 instead.
[[nodiscard]] pid_t read_parent_id(pid_t thread_id);

/// Returns whether a pending signal will terminate the thread when its system call returns.
[[nodiscard]] bool has_fatal_signal(pid_t thread_id);

[[nodiscard]] std::vector<std::uint32_t> read_supplementary_gids(pid_t thread_id);

/// Reads the kernel stack of a thread that has sent a getattr or a lookup.
[[nodiscard]] CallSite read_call_site(pid_t thread_id);

struct ThreadState {
  bool is_runnable = false;
  std::size_t core_index = 0;  ///< On which it last ran.
};

[[nodiscard]] std::optional<ThreadState> read_thread_state(pid_t thread_id);

/// Copies `byte_count` bytes of the thread's write to `inode` from its memory. `offset` counts from the
/// first. `timeout` limits each wait for the lock of its address space.
[[nodiscard]] std::optional<std::vector<char>> read_write_buffer(pid_t thread_id, InodeId inode,
                                                                 std::uint64_t offset, std::size_t byte_count,
                                                                 Duration timeout);

/// Returns whether the thread is in a call of chown or one of its variants.
[[nodiscard]] bool is_in_chown(pid_t thread_id);

/// Returns the mode that the thread has passed to fchmod for `inode`, 0 if it is in another call, or nothing
/// if its call cannot be read.
[[nodiscard]] std::optional<mode_t> find_fchmod_mode(pid_t thread_id, InodeId inode);

/// Returns whether the thread's kernel stack shows that it waits for a setattr reply, or has yet to apply
/// one.
[[nodiscard]] bool is_in_setattr(pid_t thread_id);
[[nodiscard]] bool has_readable_stack(pid_t thread_id);
/// Returns the time that the thread has run on a core. Unlike its stack, that needs no privilege.
[[nodiscard]] std::optional<Duration> read_run_time(pid_t thread_id);

/// Returns false only if the thread is known to be in another system call than a rename.
[[nodiscard]] bool may_be_in_rename(pid_t thread_id);

[[nodiscard]] std::optional<RenameCall> find_rename_call(pid_t thread_id);
/// Returns the path of the thread's call of `open` or `openat` with O_CREAT.
[[nodiscard]] std::optional<std::string> find_created_path(pid_t thread_id);

/// Returns whether the thread's kernel stack shows that its lookup is of a rename's source or target.
[[nodiscard]] bool is_in_rename_lookup(pid_t thread_id);

}  // namespace fieldlock::mount
