// ExtensionGuard works around a fault of Linux 6.17 and later, on kernels that have it. The writeback of the
// last page zeroes that page beyond `i_size`. A write call raises `i_size` only at its end, and sends its
// requests from the unlocked page. So a mapping's writeback can zero the call's bytes, either before the
// request, or afterwards in the page alone.

#include <absl/algorithm/container.h>
#include <algorithm>
#include <string>

#include "mount/page_cache/leased_file.h"

namespace fieldlock::page_cache {

bool LeasedFile::needs_extension_guard(const WriteRequest& request) const {
  if (!kernel_.has_zeroing_writeback() || request.is_direct || !may_have_dirty_pages()) return false;
  const Range last_pages = get_pages(write_call_.kernel_size, write_call_.kernel_size);
  const Range added_bytes{write_call_.kernel_size, last_pages.end * kernel_.get_page_size()};
  if (last_pages.is_empty() || !added_bytes.overlaps({request.offset, request.offset + request.bytes.size()}))
    return false;
  // Only a valid page can be mapped.
  return resident_pages_.intersects_range(last_pages);
}

void LeasedFile::write_with_extension_guard(Call& call, WriteRequest& request) {
  const std::uint64_t page = write_call_.kernel_size / kernel_.get_page_size();
  const std::uint64_t begin = std::max(request.offset, write_call_.kernel_size);
  const std::uint64_t end =
      std::min(request.offset + request.bytes.size(), (page + 1) * kernel_.get_page_size());
  // Writebacks end at `i_size`, so only the bytes below it have an order to keep.
  if (begin > request.offset)
    write_buffer(request, request.offset, request.bytes.first(begin - request.offset));
  request.ticket.release();

  const auto descriptor = get_descriptor(call);
  call.run_blocking([&] {
    descriptor->write_back_pages({page, page + 1});
    kernel_.wait_for_writebacks(inode_);
  });
  std::span<const char> bytes = request.bytes.subspan(begin - request.offset);
  const std::span<const char> exposed_bytes = bytes.first(end - begin);
  std::string restored_bytes;
  if (write_call_.has_last_page_writeback && absl::c_linear_search(exposed_bytes, '\0')) {
    const std::uint64_t call_offset = begin - write_call_.offset.value_or(request.offset);
    const std::optional<std::string> source = call.run_blocking([&] {
      return kernel_.read_write_buffer(call.get_thread_id(), inode_, call_offset, exposed_bytes.size());
    });
    const auto is_consistent = [](char byte, char source_byte) { return byte == 0 || byte == source_byte; };
    if (!source || !std::ranges::equal(exposed_bytes, *source, is_consistent)) {
      remove_written_page(call, page);
      throw_error(EIO, "a writeback may have zeroed the write's bytes, and its buffer is unreadable");
    }
    restored_bytes = *source;
    restored_bytes.append(bytes.begin() + static_cast<std::ptrdiff_t>(exposed_bytes.size()), bytes.end());
    bytes = restored_bytes;
  }
  // The next fill of the page waits until the call has raised `i_size`.
  if (has_mapped_stores_) remove_written_page(call, page);
  outdate_fills({page, page + 1});
  write_buffer(request, begin, bytes);
}

}  // namespace fieldlock::page_cache
