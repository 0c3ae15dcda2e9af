#pragma once

// What the data directory's handlers infer from a waiting caller. See caller_state.h.

#include "mount/caller/caller_state.h"
#include "mount/directory_path/content_file.h"

namespace fieldlock::mount {

/// Returns the offset in `inode` at which that call ends. Nothing if it is an append, or is not a variant of
/// write.
[[nodiscard]] std::optional<std::uint64_t> find_write_end_offset(pid_t thread_id, InodeId inode);

/// Returns whether a submission queue of io_uring in the thread's process has a write with RWF_NOAPPEND that
/// may be at `offset`. An entry stays there until the process reuses its slot, which can be before or after
/// the write.
[[nodiscard]] bool has_no_append_entry(pid_t thread_id, std::uint64_t offset);

/// Returns whether the thread is in a call of ftruncate, or nothing if its call cannot be read.
[[nodiscard]] std::optional<bool> check_ftruncate_call(pid_t thread_id);

/// Returns whether the thread waits outside any system call, as in a page fault.
[[nodiscard]] bool is_in_page_fault(pid_t thread_id);

/// Returns the arguments of the thread's call of fallocate.
[[nodiscard]] std::optional<Allocation> find_allocation(pid_t thread_id);

/// Returns false only if the thread has exited, or its stack shows that it is in no write call.
[[nodiscard]] bool may_be_in_write(pid_t thread_id);

/// Returns the thread's `write_bytes`. In Linux 6.12, FUSE adds the size of a write call at its start.
[[nodiscard]] std::optional<std::uint64_t> read_write_counter(pid_t thread_id);

}  // namespace fieldlock::mount
