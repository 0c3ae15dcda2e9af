#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>

#include "mount/directory_path/open_file.h"

namespace fieldlock::mount {

/// Returns whether the kernel may have ended `write` early, if the caller's buffers have `min_buffer_bytes`.
[[nodiscard]] bool may_be_split(const WriteRequest& write, std::size_t min_buffer_bytes);

/// Tells where the appends through one handle start and end, which the kernel's write requests do not show.
/// The kernel sends the requests of one file one at a time. Thread-safe.
class AppendTracker {
 public:
  /// `has_byte_counter` says that the kernel counts each write call in the caller's /proc/TID/io.
  [[nodiscard]] CallPart track_request(const WriteRequest& write, InodeId inode, bool has_byte_counter);
  /// A short or failed write ends its system call.
  void end_call();

 private:
  /// Returns the bytes of the calls that the thread has started since its previous request, in any file.
  [[nodiscard]] std::optional<std::uint64_t> count_started_bytes();

  std::mutex mutex_;
  pid_t thread_id_ = 0;  ///< Of the previous request, as are the next two.
  std::optional<std::uint64_t> counter_value_;
  /// The offset of the next request if it continues the call. Absent if the call has ended.
  std::optional<std::uint64_t> next_offset_;
  std::optional<std::uint64_t> remaining_bytes_;  ///< Of the call, if its size is known.
};

}  // namespace fieldlock::mount
