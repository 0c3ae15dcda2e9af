#include "mount/append_tracker.h"

#include <unistd.h>

#include <algorithm>

#include "mount/caller_state.h"

namespace fieldlock::mount {
namespace {

/// The size of the largest write request, as libfuse negotiates it.
constexpr std::size_t max_request_page_count = 256;

}  // namespace

bool AppendTracker::track_request(const WriteRequest& write) {
  const std::size_t page_bytes = ::getpagesize();
  const std::size_t byte_count = write.bytes.size();
  if (byte_count <= (max_request_page_count - 1) * page_bytes) {
    end_system_call();
    // A cached write is also split after its first page, if the cache lacks the rest of that page.
    const std::size_t offset_in_page = write.offset % page_bytes;
    return write.is_cached && offset_in_page != 0 && offset_in_page + byte_count == page_bytes;
  }
  if (is_size_unknown_) return true;
  const std::size_t call_bytes =
      remaining_bytes_ != 0 ? remaining_bytes_.load() : find_write_size(write.caller_thread_id);
  remaining_bytes_ = call_bytes - std::min(call_bytes, byte_count);
  is_size_unknown_ = call_bytes == 0;
  return call_bytes != byte_count;
}

}  // namespace fieldlock::mount
