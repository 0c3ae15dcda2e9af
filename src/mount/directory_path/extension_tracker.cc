#include "mount/directory_path/extension_tracker.h"

#include <algorithm>

namespace fieldlock::mount {

std::optional<PageExtension> ExtensionTracker::track_request(std::uint64_t offset, std::uint64_t end_offset,
                                                             std::uint64_t kernel_size,
                                                             std::optional<std::uint64_t> writeback_count) {
  const std::scoped_lock lock{mutex_};
  if (writeback_count || offset != call_.end_offset)
    call_ = {.offset = offset, .kernel_size = kernel_size, .writeback_count = writeback_count.value_or(0)};
  call_.end_offset = end_offset;
  const std::uint64_t page_offset = call_.kernel_size - (call_.kernel_size % page_bytes_);
  const std::uint64_t page_end_offset = page_offset + page_bytes_;
  if (call_.raised_size >= std::min(end_offset, page_end_offset) || call_.kernel_size == page_offset ||
      call_.offset >= page_end_offset || end_offset <= call_.kernel_size)
    return std::nullopt;
  return PageExtension{.call_offset = call_.offset,
                       .page_offset = page_offset,
                       .kernel_size = call_.kernel_size,
                       .end_offset = std::min(end_offset, page_end_offset),
                       .fills_page = offset <= page_offset && end_offset >= page_end_offset};
}

void ExtensionTracker::record_raised_size(std::uint64_t size) {
  const std::scoped_lock lock{mutex_};
  call_.raised_size = size;
}

void ExtensionTracker::record_writeback(std::uint64_t offset, std::uint64_t end_offset) {
  const std::scoped_lock lock{mutex_};
  writebacks_.record_read(offset, end_offset);
  if (end_offset % page_bytes_ != 0) partial_page_index_ = end_offset / page_bytes_;
}

bool ExtensionTracker::has_writeback(const PageExtension& extension) {
  const std::scoped_lock lock{mutex_};
  return writebacks_.may_overlap(call_.writeback_count, extension.page_offset, extension.end_offset);
}

bool ExtensionTracker::has_active_mapping(const PageExtension& extension) {
  const std::scoped_lock lock{mutex_};
  return partial_page_index_ && extension.page_offset / page_bytes_ <= *partial_page_index_ + 1;
}

}  // namespace fieldlock::mount
