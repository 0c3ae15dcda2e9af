#pragma once

#include <cstdint>
#include <future>

#include "mount/directory_path/directory_path.h"

namespace fieldlock::mount {

/// The time for which the request of a page's writeback may still be in the kernel's queue.
inline constexpr Duration writeback_request_delay = 20ms;

struct PageRange {
  std::uint64_t offset = 0;
  std::uint64_t end_offset = 0;
  bool may_be_locked = false;  ///< The kernel may keep one of the pages locked until the reply to a write.
};

/// Drops the pages of `range`. That would wait for a page that the write has locked, but such a page is
/// unreadable. So it also returns once the invalidation has slept for `min_wait` while `file` has had no read
/// or writeback to wait for. The result is for finish_invalidation.
[[nodiscard]] std::future<void> start_invalidation(FileSystem& file_system, InodeId inode,
                                                   const OpenFile& file, const PageRange& range,
                                                   Duration min_wait);
/// Follows the reply. It drops the pages itself if no thread could be started.
void finish_invalidation(const std::future<void>& invalidation);

}  // namespace fieldlock::mount
