#include "mount/directory_path/append_tracker.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "mount/directory_path/caller_inspection.h"

namespace fieldlock::mount {
namespace {

/// Of the largest write request, as libfuse negotiates it. Each buffer of a writev takes one page at least.
constexpr std::size_t max_request_page_count = 256;

}  // namespace

bool may_be_split(const WriteRequest& write, std::size_t min_buffer_bytes) {
  const std::size_t page_bytes = ::getpagesize();
  const std::size_t byte_count = write.bytes.size();
  // A cached write is also split after its first page, if the cache lacks the rest of that page.
  const std::size_t offset_in_page = write.offset % page_bytes;
  return byte_count > (max_request_page_count - 1) * min_buffer_bytes ||
         (write.is_cached && offset_in_page != 0 && offset_in_page + byte_count == page_bytes);
}

CallPart AppendTracker::track_request(const WriteRequest& write, InodeId inode, bool has_byte_counter) {
  const std::scoped_lock lock{mutex_};
  if (std::exchange(thread_id_, write.caller_thread_id) != write.caller_thread_id) {
    counter_value_.reset();
    next_offset_.reset();
  }
  const std::uint64_t byte_count = write.bytes.size();
  const bool is_adjacent = std::exchange(next_offset_, std::nullopt) == write.offset;
  const bool is_splittable = may_be_split(write, 1);
  if (!is_adjacent && !is_splittable) {
    if (counter_value_) *counter_value_ += byte_count;
    return {.is_first = true};
  }

  const auto started_bytes = has_byte_counter ? count_started_bytes() : std::nullopt;
  CallPart part{.is_first = !is_adjacent || started_bytes > 0U};
  part.is_continuation = !part.is_first && (started_bytes || remaining_bytes_);
  if (!part.is_continuation) {
    if (!is_splittable || started_bytes == byte_count) return part;
    const std::optional<WriteCall> call = find_write_call(thread_id_, inode);
    if (call && !call->is_append.value_or(write.has_append_mode)) return part;
    remaining_bytes_ = call ? call->byte_count : std::nullopt;
    // The counter is an upper bound, so the call never ends later than it says.
    if (!remaining_bytes_) remaining_bytes_ = started_bytes;
  }
  if (remaining_bytes_) {
    *remaining_bytes_ -= std::min(*remaining_bytes_, byte_count);
    part.may_continue = is_splittable && *remaining_bytes_ != 0;
  } else {
    // Without the counter no later request would show the end of the call, so this assumes one buffer.
    part.may_continue = counter_value_ ? is_splittable : may_be_split(write, ::getpagesize());
  }
  if (part.may_continue) next_offset_ = write.offset + byte_count;
  return part;
}

void AppendTracker::end_call() {
  const std::scoped_lock lock{mutex_};
  next_offset_.reset();
}

std::optional<std::uint64_t> AppendTracker::count_started_bytes() {
  const auto previous_value = std::exchange(counter_value_, read_write_counter(thread_id_));
  if (!previous_value || counter_value_ < previous_value) return std::nullopt;
  return *counter_value_ - *previous_value;
}

}  // namespace fieldlock::mount
