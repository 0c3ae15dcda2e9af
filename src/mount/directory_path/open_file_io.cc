// The reads and writes of an OpenFile.

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <system_error>
#include <tuple>
#include <vector>

#include "common/json/terminal_escape.h"
#include "mount/directory_path/caller_inspection.h"
#include "mount/directory_path/open_file.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {

std::optional<std::size_t> OpenFile::ContentView::read_bytes(std::span<char> buffer,
                                                             std::uint64_t offset) const {
  const auto count_bytes_before = [&](std::uint64_t end) {
    return std::min<std::uint64_t>(buffer.size(), end - std::min(end, offset));
  };
  buffer = buffer.first(count_bytes_before(group.size));
  const std::size_t stored_bytes = count_bytes_before(group.written_size);
  if (stored_bytes != 0 &&
      (!contents || contents->read_bytes(buffer.first(stored_bytes), offset) < stored_bytes))
    return std::nullopt;
  std::span rest = buffer.subspan(stored_bytes);
  // The size of a truncation covers the unpublished writes that preceded it.
  if (const std::size_t valid_bytes = count_bytes_before(group.recovery.tail_end_offset);
      contents && group.content.is_tail_valid && valid_bytes > stored_bytes) {
    rest = rest.subspan(contents->read_bytes(rest.first(valid_bytes - stored_bytes), offset + stored_bytes));
  }
  std::ranges::fill(rest, '\0');
  return buffer.size();
}

std::size_t OpenFile::read_bytes(std::span<char> buffer, std::uint64_t offset, bool is_cached,
                                 std::uint64_t max_kernel_size, const CallOptions& options) {
  auto lock = lock_for_blocking();
  if (!is_cached) write_lock_.confirm_attributes(options);
  for (bool should_keep_lock = false;;) {
    if (is_cached) recent_reads_.record_read(offset, offset + buffer.size());
    const ContentView view = get_content_view();
    const bool needs_page_images = is_cached && mappable_handle_count_ != 0;
    const std::uint64_t change_count = change_count_;
    if (!should_keep_lock) lock.unlock();
    const std::optional<std::size_t> byte_count = view.read_bytes(buffer, offset);
    if (byte_count) retained_pages_.overlay_bytes(buffer.first(*byte_count), offset);
    if (byte_count && !needs_page_images) return *byte_count;
    if (!should_keep_lock) lock = lock_for_blocking();
    if (byte_count) {
      if (mappable_handle_count_ == 0) return *byte_count;
      // The hash of bytes that this mount has changed since would be taken for a conflict.
      should_keep_lock = change_count != change_count_ && page_images_.lacks_memory(buffer.size());
      if (should_keep_lock) continue;
      page_images_.record_read(buffer.first(*byte_count), offset);
      if (offset <= max_kernel_size && max_kernel_size < offset + *byte_count)
        page_images_.record_padding(max_kernel_size);
      return *byte_count;
    }
    // The bytes are missing, unless a truncation or a copy has removed them since the last refresh.
    write_lock_.refresh_attributes(options);
    const SizeGroup group = write_lock_.get_size_group();
    if (group.ctime_ns != view.group.ctime_ns || group.content.generation != view.group.content.generation ||
        group.written_size != view.group.written_size) {
      continue;
    }
    if (!file_.is_orphan() || !orphan_contents_.refresh_size()) throw_errno(EIO);
  }
}

WriteResult OpenFile::write_bytes(const WriteRequest& request, LockCheck check_locks) {
  const auto lock = lock_for_writing(check_locks, request.part.is_first);
  const std::uint64_t previous_size = write_lock_.get_size_group().size;
  undo_writebacks(request);
  // Only the first request of a cached call has a read count. The kernel's size does not change between its
  // parts.
  const bool continues_overwrite = std::exchange(overwrite_end_offset_, std::nullopt) == request.offset &&
                                   request.is_cached && !request.read_count;
  const std::uint64_t offset = continues_overwrite ? request.offset : select_write_offset(request);
  // Another mount has appended since the previous part. The error makes the call return a short count.
  if (request.part.is_continuation && offset != write_end_offset_) throw_errno(ESTALE);
  const std::uint64_t previous_read_count = std::exchange(read_count_at_write_, get_read_count());
  const bool has_concurrent_read =
      request.is_cached && recent_reads_.may_overlap(request.read_count.value_or(previous_read_count),
                                                     request.offset, request.offset + request.bytes.size());
  // The kernel has zeroed its page from its size to the offset. The caller drops that page.
  if (request.is_cached && request.unpadded_size < std::min(request.offset, previous_size))
    page_images_.record_padding(request.unpadded_size);
  if (!request.is_cached || has_concurrent_read || offset != request.offset)
    retain_images(offset, request.bytes.size());
  if (request.is_cached && offset != request.offset) retain_images(request.offset, request.bytes.size());
  // If a page lacks bytes that its image has, its writeback would undo the write.
  if (request.is_cached && mappable_handle_count_ != 0 && (!has_concurrent_read || offset != request.offset))
    page_images_.record_write(request.bytes, request.offset, std::bind_front(&OpenFile::read_page, this));
  discard_retained_pages(offset, request.bytes.size());
  const std::size_t byte_count = write_contents(request.bytes, offset);
  write_end_offset_ = offset + byte_count;
  if (continues_overwrite || offset != previous_size) overwrite_end_offset_ = write_end_offset_;
  write_lock_.set_append_incomplete(request.part.may_continue);
  return {byte_count,
          request.is_cached ? offset != request.offset || has_concurrent_read : cached_handle_count_ != 0,
          previous_size, has_concurrent_read, offset < request.offset};
}

void OpenFile::allocate_range(const Allocation& allocation, LockCheck check_locks) {
  const auto lock = lock_for_writing(check_locks);
  std::ignore = file_.get_store().get_directory().get_descriptor();  // Throws if the directory is detached.
  discard_retained_pages(allocation.offset, allocation.length);
  for (const std::uint64_t offset : {allocation.offset, allocation.offset + allocation.length - 1})
    retain_images(offset, 1);
  ++change_count_;
  file_.is_orphan() ? orphan_contents_.allocate_range(allocation) : write_lock_.allocate_range(allocation);
}

void OpenFile::record_failed_write(const WriteRequest& request) {
  if (!request.is_cached || mappable_handle_count_ == 0) return;
  try {
    const auto lock = lock_for_blocking();
    retain_images(request.offset, request.bytes.size());
    page_images_.record_write(request.bytes, request.offset, std::bind_front(&OpenFile::read_page, this));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the write reports its own error.
  }
}

void OpenFile::write_back_pages(std::span<const char> bytes, std::uint64_t offset, LockCheck check_locks,
                                bool should_retain) {
  extension_tracker_.record_writeback(offset, offset + bytes.size());
  // The kernel sends the writebacks of one call a few at a time, so their timeouts would add up.
  constexpr Duration refusal_duration = 1s;
  if (!should_retain && BootClock::now() < writeback_refusal_end_time_.load())
    return write_lock_.record_error(EIO);
  try {
    const auto lock = lock_for_writing(check_locks, /*is_new_call=*/false, /*is_writeback=*/true);
    // A removed file has no write lock that keeps other mounts' writebacks out until this one has written.
    const auto shared_contents = orphan_contents_.lock_shared_contents();
    const absl::Cleanup unlock_contents{[&] {
      if (shared_contents) shared_contents->unlock();
    }};
    if (orphan_contents_.is_shared()) check_locks();
    std::vector<char> merged{bytes.begin(), bytes.end()};
    // The image of a retained page can have stores that the file lacks.
    if (!should_retain || retained_pages_.is_empty())
      page_images_.merge_writeback(merged, offset, std::bind_front(&OpenFile::read_page, this));
    const std::uint64_t size = write_lock_.get_size_group().size;
    merged.resize(std::min(merged.size(), size - std::min(size, offset)));
    if (write_gate_.has_started_call()) {
      std::vector<char> old_bytes(merged.size());
      read_page(old_bytes, offset);
      undo_log_.record_change(extension_tracker_.get_writeback_count(), offset, old_bytes, merged);
    }
    if (!merged.empty() && write_contents(merged, offset) < merged.size()) throw_errno(ENOSPC);
    if (should_retain)
      retained_pages_.erase_pages(offset, bytes.size());
    else
      discard_retained_pages(offset, bytes.size());
    // After a failure the images stay, so that a repeated store still differs from them.
    page_images_.record_write(bytes, offset, std::bind_front(&OpenFile::read_page, this));
    // A writeback ends inside a page at the kernel's size. Like a read, it can remove a write's bytes beyond
    // that.
    if (const std::uint64_t end_offset = offset + bytes.size(); end_offset % ::getpagesize() != 0) {
      page_images_.record_padding(end_offset);
      recent_reads_.record_read(end_offset, end_offset + ::getpagesize());
    }
  } catch (const std::system_error& error) {
    if (should_retain) return retained_pages_.store_pages(bytes, offset);
    if (is_timeout(error.code().value()) && is_request_ending())
      writeback_refusal_end_time_ = BootClock::now() + refusal_duration;
    write_lock_.record_error(is_timeout(error.code().value()) ? EIO : error.code().value());
  }
}

bool OpenFile::may_have_cached_page(std::uint64_t offset) {
  const auto lock = lock_for_blocking();
  return page_images_.may_be_cached(offset);
}

bool OpenFile::record_page_drop(std::uint64_t offset) {
  const auto lock = lock_until_deadline(mutex_);
  if (!page_images_.may_be_cached(offset)) return false;
  page_images_.record_drop(offset);
  RequestLoop::prepare_to_block();
  return true;
}

void OpenFile::record_padding(std::uint64_t size) {
  const auto lock = lock_for_blocking();
  page_images_.record_padding(size);
}

void OpenFile::raise_over_padding(std::uint64_t kernel_size, absl::FunctionRef<void()> raise_size) {
  // The write has applied, so this has no deadline.
  const RequestLoop::NestedWait wait;
  const std::scoped_lock lock{mutex_};
  raise_size();
  page_images_.record_padding(kernel_size);
}

void OpenFile::flush_writes(std::uint64_t initial_error_count) {
  const auto lock = lock_until_deadline(mutex_);
  const bool is_last_writer = writable_handle_count_ == 1;
  write_lock_.publish_writes(is_last_writer || !write_lock_.is_append_in_progress(),
                             /*is_close=*/is_last_writer);
  check_error_count(initial_error_count);
}

void OpenFile::sync_writes(std::uint64_t initial_error_count) {
  auto lock = lock_for_blocking();
  write_lock_.flush_writes();
  verify_orphan_writes();
  const bool is_first_sync = !synced_generation_;
  if (const ContentView view = get_content_view(); view.contents && !file_.is_orphan()) {
    const bool is_name_durable = synced_generation_ == view.group.content.generation;
    const auto contents = written_contents_ && written_generation_ == view.group.content.generation
                              ? written_contents_
                              : view.contents;
    const std::uint64_t write_count = write_lock_.get_write_count();
    // A recall must not wait for the disk.
    lock.unlock();
    try {
      contents->sync_writes();
      if (!is_name_durable) file_.get_store().sync_name(file_.get_inode());
    } catch (const std::system_error& error) {
      // Linux reports a writeback error once for each descriptor, and all handles share this one.
      write_lock_.record_error(error.code().value());
      throw;
    }
    lock = lock_for_blocking();
    synced_generation_ = view.group.content.generation;
    write_lock_.record_sync(write_count);
  }
  // A close usually follows the first fsync, and then needs no commit.
  write_lock_.publish_writes(is_first_sync && !write_lock_.is_append_in_progress());
  check_error_count(initial_error_count);
}

void OpenFile::release_write_lock() {
  const auto lock = lock_for_blocking();
  const bool should_release = !write_lock_.is_append_in_progress();
  write_lock_.publish_writes(should_release);
  if (should_release) write_lock_.start_release();
  finish_shared_orphan_writes();
}

void OpenFile::record_file_lock(const CallOptions& options) {
  const auto lock = lock_for_blocking();
  refresh_with_foreign_writes(options);
  finish_shared_orphan_writes();
  orphan_contents_.record_file_lock();
}

std::unique_lock<std::timed_mutex> OpenFile::lock_for_writing(LockCheck check_locks, bool is_new_call,
                                                              bool is_writeback) {
  // A caller that has lost its file lock must not take the write lock from the new holder.
  check_locks();
  auto lock = lock_for_blocking();
  if (is_new_call) write_lock_.set_append_incomplete(false);
  // Nothing repeats a failed writeback.
  write_lock_.prepare_to_write(/*is_interruptible=*/!is_writeback);
  if (file_.is_orphan()) orphan_contents_.prepare_change();
  check_locks();
  if (file_.is_orphan()) {
    is_changed_orphan_ = true;
  } else if (const std::uint64_t generation = file_.get_size_group().content.generation;
             !written_contents_ || written_generation_ != generation) {
    written_contents_ = file_.open_contents();
    written_generation_ = generation;
  }
  return lock;
}

auto OpenFile::get_content_view() -> ContentView {
  ContentView view{orphan_contents_.get_contents(), write_lock_.get_size_group()};
  if (!view.contents && (view.group.written_size != 0 || view.group.recovery.tail_end_offset != 0))
    view.contents = file_.open_contents();
  return view;
}

void OpenFile::read_page(std::span<char> page, std::uint64_t offset) {
  const std::optional<std::size_t> byte_count = get_content_view().read_bytes(page, offset);
  if (!byte_count) throw_errno(EIO);
  std::ranges::fill(page.subspan(*byte_count), '\0');
}

void OpenFile::retain_images(std::uint64_t offset, std::uint64_t byte_count) {
  if (mappable_handle_count_ != 0)
    page_images_.retain_images(offset, byte_count, std::bind_front(&OpenFile::read_page, this));
}

void OpenFile::undo_writebacks(const WriteRequest& request) {
  if (undo_log_.is_empty()) return;
  const absl::Cleanup cleanup{[&] { undo_log_.erase_changes(UINT64_MAX); }};
  undo_log_.erase_changes(request.writeback_count);
  if (undo_log_.is_empty() || !request.is_cached || request.size_match == SizeMatch::impossible) return;
  retain_images(request.offset, request.bytes.size());
  std::vector<char> bytes(request.bytes.size());
  bytes.resize(get_content_view().read_bytes(bytes, request.offset).value_or(0));
  if (undo_log_.revert_bytes(bytes, request.offset, request.bytes) &&
      write_contents(bytes, request.offset) < bytes.size())
    throw_errno(ENOSPC);
}

std::uint64_t OpenFile::select_write_offset(const WriteRequest& request) {
  const std::uint64_t size = write_lock_.get_size_group().size;
  const bool may_be_append = request.size_match != SizeMatch::impossible;
  if (request.offset == size) return size;
  if (!request.has_append_mode && !may_be_append) return request.offset;
  if (const std::optional<WriteCall> call = find_write_call(request.caller_thread_id, file_.get_inode()))
    return call->is_append.value_or(request.has_append_mode) ? size : request.offset;
  if (request.has_append_mode && may_be_append &&
      !has_no_append_entry(request.caller_thread_id, request.offset))
    return size;
  if (!request.has_append_mode && request.size_match == SizeMatch::expired) return request.offset;
  if (!std::exchange(has_reported_refusal_, true)) {
    print_diagnostic(
        "fieldlock",
        fmt::format("refused a write at offset {} of inode {}, whose size is {}: it may "
                    "be an append, and the arguments of thread {} cannot be read",
                    request.offset, std::to_underlying(file_.get_inode()), size, request.caller_thread_id));
  }
  write_lock_.record_refused_write();
  throw_errno(ESTALE);
}

std::size_t OpenFile::write_contents(std::span<const char> bytes, std::uint64_t offset) {
  std::ignore = file_.get_store().get_directory().get_descriptor();  // Throws if the directory is detached.
  ++change_count_;
  if (!file_.is_orphan()) return write_lock_.write_bytes(bytes, offset);
  try {
    return orphan_contents_.write_bytes(bytes, offset);
  } catch (const std::system_error&) {
    verify_orphan_writes();
    throw;
  }
}

// NFS can report a failed writeback as the error of a later write. A removed file needs no durability.
void OpenFile::verify_orphan_writes() {
  const std::shared_ptr<const ContentFile>& contents = orphan_contents_.get_contents();
  if (!contents) return;
  try {
    contents->flush_writes();
    if (contents->read_metadata().length < file_.get_size_group().written_size) throw_errno(EIO);
  } catch (const std::system_error& error) {
    write_lock_.record_error(error.code().value());
  }
}

void OpenFile::finish_shared_orphan_writes() {
  if (!orphan_contents_.is_shared()) return;
  verify_orphan_writes();
  orphan_contents_.close_shared_contents();
}

void OpenFile::discard_retained_pages(std::uint64_t offset, std::uint64_t length) {
  if (retained_pages_.erase_pages(offset, length)) write_lock_.record_error(EIO);
}

void OpenFile::check_error_count(std::uint64_t initial_error_count) const {
  if (write_lock_.get_error_count() != initial_error_count) throw_errno(write_lock_.get_last_error_number());
  if (!retained_pages_.is_empty()) throw_errno(EIO);
}

}  // namespace fieldlock::mount
