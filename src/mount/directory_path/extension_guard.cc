#include "mount/directory_path/extension_guard.h"

#include <unistd.h>

#include <algorithm>
#include <span>
#include <system_error>

#include "mount/caller/caller_state.h"
#include "mount/directory_path/page_invalidation.h"
#include "mount/directory_path/size_growth.h"

namespace fieldlock::mount {

void drop_partial_page(const Request& request, OpenFile& file, InodeId inode) {
  if (!get_directory_path(request).has_zeroing_writeback || !file.may_have_dirty_pages()) return;
  const std::uint64_t size = get_unpadded_size(request, inode);
  if (size % ::getpagesize() != 0 && file.record_page_drop(size))
    request.file_system.invalidate_pages(inode, static_cast<off_t>(size), 1);
}

ExtensionGuard::~ExtensionGuard() { std::ranges::for_each(threads_, finish_invalidation); }

void ExtensionGuard::restore_bytes(WriteRequest& write, const std::optional<CapabilityProbe>& probe) {
  if (!write.is_cached || !get_directory_path(request_).has_zeroing_writeback) return;
  ExtensionTracker& tracker = file_.get_extension_tracker();
  const auto extension =
      tracker.track_request(write.offset, write.offset + write.bytes.size(), write.unpadded_size,
                            probe ? std::optional{probe->writeback_count} : std::nullopt);
  if (!extension || !file_.may_have_dirty_pages()) return;
  extension_ = extension;
  may_be_mapped_ = extension->fills_page || file_.may_have_cached_page(extension->page_offset);
  if (!may_be_mapped_) return;

  const std::uint64_t offset = std::max(write.offset, extension->kernel_size);
  if (offset >= extension->end_offset) return;
  const std::span bytes = write.bytes.subspan(offset - write.offset, extension->end_offset - offset);
  if (std::ranges::find(bytes, '\0') == bytes.end()) return;
  const auto copy_from_caller = [&](Duration timeout) {
    const auto source = read_write_buffer(write.caller_thread_id, inode_, offset - extension->call_offset,
                                          bytes.size(), timeout);
    const auto is_consistent = [](char byte, char source_byte) { return byte == 0 || byte == source_byte; };
    if (!source || !std::ranges::equal(bytes, *source, is_consistent)) return false;
    if (std::ranges::equal(bytes, *source)) return true;
    restored_bytes_.assign(write.bytes.begin(), write.bytes.end());
    std::ranges::copy(*source, &restored_bytes_[offset - write.offset]);
    write.bytes = restored_bytes_;
    return true;
  };
  // The lock of the caller's address space may stay held until the reply. So only a write that would
  // otherwise fail waits long for it.
  constexpr Duration first_timeout = 10ms;
  constexpr Duration second_timeout = 2s;
  if (copy_from_caller(first_timeout)) return;
  threads_.push_back(start_store(request_.file_system, inode_, extension->page_offset + 1));
  drop_page(writeback_request_delay);
  if (tracker.has_writeback(*extension) && !copy_from_caller(second_timeout)) throw_errno(ETIMEDOUT);
}

void ExtensionGuard::raise_size(std::uint64_t end_offset) {
  if (!extension_ || end_offset <= extension_->kernel_size) return;
  // Such a mapping can read, dirty and write back the page between the reply and the call's end.
  if (!may_be_mapped_ && !file_.get_extension_tracker().has_active_mapping(*extension_)) return;
  const std::uint64_t size = std::min(end_offset, extension_->end_offset);
  record_kernel_write(request_, inode_, size);
  try {
    file_.raise_over_padding(extension_->kernel_size,
                             [&] { threads_.push_back(start_store(request_.file_system, inode_, size)); });
  } catch (const std::system_error&) {
    return;  // No thread could be started, and the write has applied.
  }
  file_.get_extension_tracker().record_raised_size(size);
  drop_page(/*min_wait=*/{});
}

// A store waits for the page's lock only, so its end shows that this request does not hold that.
void ExtensionGuard::drop_page(Duration min_wait) {
  const bool may_be_locked = threads_.back().wait_for(0s) == std::future_status::timeout;
  threads_.push_back(start_invalidation(request_.file_system, inode_, file_,
                                        {extension_->page_offset, extension_->end_offset, may_be_locked},
                                        min_wait));
}

}  // namespace fieldlock::mount
