// Writes, writebacks, truncations and allocations.

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "mount/page_cache/leased_file.h"

namespace fieldlock::page_cache {
namespace {

/// A restoration can wait for the writeback of the last page, which a truncation holds back.
constexpr Duration restoration_timeout = 1s;

/// No program may see lease_needed_error.
FileResult<> translate_error(FileResult<> result) {
  if (!result && result.error().error_number == contents::lease_needed_error)
    result.error().error_number = EIO;
  return result;
}

}  // namespace

void LeasedFile::prepare_write_call(const Caller& caller) {
  const FileResult<> result = serve_request(caller, [&](Call& call) {
    record_new_call(call);
    std::erase_if(failed_preparations_, [&](const auto& entry) { return entry.first == caller.thread_id; });
    if (!has_writer()) return;
    const LeaseUse use{*this, LeaseMode::exclusive};
    // An abandoned invalidation could remove a page between the call's copy and its request. A fill would
    // then lack the call's bytes.
    for (restore_size(call); invalidation_count_ != 0 && has_writer(); restore_size(call))
      call.wait_for_change();
    write_call_ = {.kernel_size = kernel_size_};
  });
  if (result) return;
  const std::scoped_lock lock{mutex_};
  failed_preparations_.emplace_back(caller.thread_id, result.error());
}

FileResult<> LeasedFile::write_bytes(const Caller& caller, WriteRequest request) {
  const absl::Cleanup release_ticket{[&] { request.ticket.release(); }};
  // The kernel has written these pages back, and removes them again afterwards.
  if (request.is_direct) request.ticket.release();
  return serve_request(caller, [&](Call& call) {
    std::ignore = get_handle(request.handle);
    const CountScope locked_request{*this, locked_request_count_};
    last_writer_thread_id_ = caller.thread_id;
    // The kernel has ignored that error, and a restoration may have zeroed the bytes that it then copied.
    for (const auto& [thread_id, error] : std::exchange(failed_preparations_, {})) {
      if (thread_id == caller.thread_id) throw_error(error.error_number, error.message);
    }
    check_result(contents_->check_handle(request.handle));
    check_result(call.run_unlocked([&] { return contents_->wait_for_buffer_space(caller.wait); }));
    // The recall has timed out on the inode lock, and may wait for a page that this request has locked.
    if (is_draining_ && lease_mode_ == LeaseMode::exclusive && !request.is_direct)
      throw_error(EIO, "the write call stalled until the file's lease had ended");
    const LeaseUse use{*this, LeaseMode::exclusive};
    wait_for_lease(call);
    if (request.privilege_remover) {
      const PendingHandle handle{*this, *request.privilege_remover, /*is_writable=*/true};
      check_result(translate_error(contents_->start_truncation(handle.get_id(), get_size(), request.fences)));
      check_result(call.run_unlocked([&] { return contents_->flush(handle.get_id(), caller.wait); }));
    }
    if (request.is_direct) std::ignore = get_descriptor(call);  // For get_entry_size.
    wait_for_lease(call);
    apply_write(call, request);
    write_call_.has_request = true;
  });
}

bool LeasedFile::is_append_position(std::uint64_t offset) const {
  return (has_sentinel_ && offset == kernel_size_) || absl::c_linear_search(append_positions_, offset) ||
         (offset >= distant_sentinel && offset <= max_distant_position_);
}

void LeasedFile::apply_write(Call& call, WriteRequest& request) {
  const std::uint64_t end = request.offset + request.bytes.size();
  if (request.offset != get_size()) {
    const bool is_at_append_position = is_append_position(request.offset);
    if (is_at_append_position || request.offset == ambiguous_position_ || request.offset == kernel_size_) {
      // Another mount's bytes follow the earlier requests of an interrupted call.
      if ((is_at_append_position || request.has_append_flag) && !write_call_.is_interrupted)
        return move_append(call, request);
      record_lock_holder();
      start_restoration(/*takes_inode_lock=*/true);
      throw_error(EIO, "the write may be an append at an outdated size");
    }
  }
  // A request that continues an extension extends too.
  if (end <= kernel_size_) running_call_.reset();
  append_positions_.clear();
  ambiguous_position_.reset();
  if (end > max_file_size) throw_error(EFBIG, "the write ends beyond 2^62 bytes");

  if (request.is_direct) {
    prepare_uncached_change(call, request.offset, end);
  } else {
    resident_pages_.insert_range(get_whole_pages(request.offset, end));
    if (!write_call_.offset) write_call_.offset = request.offset;
  }
  if (needs_extension_guard(request)) {
    write_with_extension_guard(call, request);
  } else {
    write_buffer(request, request.offset, request.bytes);
  }
  if (end > kernel_size_) {
    record_kernel_size(
        call, end, request.is_direct ? RunningCall::Kind::direct_extension : RunningCall::Kind::extension);
    has_sentinel_ = false;
  }
  // Only a call that has outlasted a recall runs beside a restoration, whose outcome is then unknown.
  if (restoring_thread_id_) set_sentinel(/*ignores_limit=*/true);
}

void LeasedFile::write_buffer(const WriteRequest& request, std::uint64_t offset,
                              std::span<const char> bytes) {
  check_result(translate_error(contents_->write(request.handle, offset, bytes, request.fences)));
}

void LeasedFile::move_append(Call& call, WriteRequest& request) {
  // The removal of pages waits for writebacks. They do not overlap the append.
  request.ticket.release();
  const std::uint64_t end = request.offset + request.bytes.size();
  // The kernel has copied the bytes into the pages at the outdated position. It keeps a partial last one
  // locked, unless that was valid.
  if (!request.is_direct && request.offset < max_file_size) {
    const Range pages = get_pages(request.offset, end);
    resident_pages_.insert_range(get_whole_pages(request.offset, end));
    remove_written_page(call, pages.end - 1);
    remove_pages(call, pages);
  }
  const std::uint64_t offset = get_size();
  const std::uint64_t size = offset + request.bytes.size();
  if (size > max_file_size) throw_error(EFBIG, "the append ends beyond 2^62 bytes");
  prepare_uncached_change(call, offset, size);
  write_buffer(request, offset, request.bytes);

  append_positions_ = {end};
  ambiguous_position_.reset();
  if (end >= distant_sentinel) max_distant_position_ = std::max(max_distant_position_, end);
  if (end > kernel_size_) {
    record_kernel_size(
        call, end, request.is_direct ? RunningCall::Kind::direct_extension : RunningCall::Kind::extension);
    has_sentinel_ = true;
  }
  if (kernel_size_ <= size || restoring_thread_id_) set_sentinel(restoring_thread_id_.has_value());
  // Later appends then have a true file position.
  start_restoration(/*takes_inode_lock=*/true);
}

void LeasedFile::prepare_uncached_change(Call& call, std::uint64_t begin, std::uint64_t end) {
  // Padding beyond the size must not outlast that.
  const std::uint64_t size = get_size();
  const Range pages = end > size ? get_pages_from(std::min(begin, size)) : get_pages(begin, end);
  remove_pages(call, pages);
  if (!has_lease(LeaseMode::exclusive)) throw_error(EIO, "the file's lease ended during the change");
  outdate_fills(pages);
}

FileResult<> LeasedFile::write_back_pages(const Caller& caller, WriteRequest request) {
  if (caller.wait.before_wait) caller.wait.before_wait();
  request.ticket.wait_for_earlier_writes();
  return serve_request(caller, [&](Call& call) {
    if (!contents_) throw_error(EIO, "the file has never been open");
    has_mapped_stores_ = true;
    if (get_pages(request.offset, request.offset + request.bytes.size())
            .overlaps(get_pages(write_call_.kernel_size, write_call_.kernel_size)))
      write_call_.has_last_page_writeback = true;
    condition_.notify_all();
    check_result(translate_error(contents_->write_back(request.offset, request.bytes, request.fences)));
    request.ticket.release();
    // The late reply slows a mapping that fills the buffer.
    std::ignore = call.run_unlocked([&] { return contents_->wait_for_buffer_space(caller.wait); });
  });
}

void LeasedFile::write_back_stores(Call& call) {
  const auto descriptor = get_descriptor(call);
  call.run_blocking([&] {
    descriptor->write_back_pages(get_pages_from(0));
    kernel_.wait_for_writebacks(inode_);
  });
}

// The kernel sends no writeback during a truncation, so no page can be removed here.
FileResult<FileState> LeasedFile::truncate_file(const Caller& caller, const Credentials& credentials,
                                                std::optional<HandleId> handle, std::uint64_t size,
                                                const WriteFences& fences) {
  return serve_request(caller, [&](Call& call) {
    // After a failed direct write, the kernel truncates the file to its `i_size`.
    const bool is_rollback = handle && size == kernel_size_ && (has_sentinel_ || size > max_file_size);
    if (is_rollback || size > max_file_size) throw_error(EFBIG, "the size exceeds the largest of a file");
    record_lock_holder();
    const CountScope locked_request{*this, locked_request_count_};
    std::optional<PendingHandle> pending_handle;
    if (!handle || !get_handle(*handle).is_writable)
      handle = pending_handle.emplace(*this, credentials, /*is_writable=*/true).get_id();
    check_result(contents_->check_handle(*handle));
    {
      const LeaseUse use{*this, LeaseMode::exclusive};
      for (bool is_ready = false; !is_ready;) {
        if (is_draining_ && lease_mode_ == LeaseMode::exclusive && may_have_dirty_pages())
          throw_error(EIO, "the truncation stalled until the file's lease had ended");
        wait_for_lease(call, LeaseMode::exclusive);
        call.wait_for(restoration_timeout, [&] { return !restoring_thread_id_; });
        is_ready = has_lease(LeaseMode::exclusive);
      }
      // The kernel zeroes the range by which `i_size` grows, which may have another mount's bytes.
      if (size > kernel_size_ && kernel_size_ < get_size()) {
        kernel_.raise_size(inode_, distant_sentinel);
        kernel_size_ = distant_sentinel;
        has_sentinel_ = true;
        max_distant_position_ = std::max(max_distant_position_, distant_sentinel);
      }
      const std::uint64_t previous_size = get_size();
      check_result(translate_error(contents_->start_truncation(*handle, size, fences)));
      outdate_fills(get_pages_from(std::min(size, previous_size)));
    }
    const FileState state = contents_->get_state();
    commit_size(call, *handle, size);
    return state;
  });
}

FileResult<> LeasedFile::allocate_range(const Caller& caller, HandleId handle, int mode, std::uint64_t offset,
                                        std::uint64_t length, const WriteFences& fences) {
  return serve_request(caller, [&](Call& call) {
    constexpr int zeroing_modes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
    if ((mode & ~(FALLOC_FL_KEEP_SIZE | zeroing_modes)) != 0)
      throw_error(EOPNOTSUPP, "the mode of fallocate is not supported");
    const bool may_extend = (mode & FALLOC_FL_KEEP_SIZE) == 0;
    const std::uint64_t end = offset + length;
    if (may_extend && end > max_file_size) throw_error(EFBIG, "the allocation ends beyond 2^62 bytes");
    std::ignore = get_handle(handle);
    record_lock_holder();
    const CountScope locked_request{*this, locked_request_count_};
    check_result(contents_->check_handle(handle));
    {
      const LeaseUse use{*this, LeaseMode::exclusive};
      do {
        wait_for_lease(call);
        call.wait_until([&] { return !restoring_thread_id_; });
      } while (!has_lease(LeaseMode::exclusive));
      const std::uint64_t size = get_size();
      if ((mode & zeroing_modes) != 0 && offset < size) {
        prepare_uncached_change(call, offset, std::min(end, size));
        check_result(translate_error(
            contents_->start_hole_punch(handle, offset, std::min(end, size) - offset, fences)));
      }
      if (may_extend && end > size)
        check_result(translate_error(contents_->start_truncation(handle, end, fences)));
    }
    commit_size(call, handle, may_extend ? std::max(end, kernel_size_) : kernel_size_);
  });
}

void LeasedFile::commit_size(Call& call, HandleId handle, std::uint64_t size) {
  const std::uint64_t previous_size = kernel_size_;
  const bool had_sentinel = has_sentinel_;
  record_kernel_size(call, size,
                     size < previous_size ? RunningCall::Kind::truncation : RunningCall::Kind::growth);
  if (size != previous_size) has_sentinel_ = false;
  const FileResult<> result = call.run_unlocked([&] { return contents_->flush(handle, call.get_options()); });
  if (result) {
    if (running_call_) running_call_->time = kernel_.get_time();
    return;
  }
  // The kernel keeps its size, although the buffer may keep the change.
  kernel_.discard_pending_attributes(inode_);
  kernel_size_ = previous_size;
  has_sentinel_ = had_sentinel;
  running_call_.reset();
  start_restoration(/*takes_inode_lock=*/true);
  check_result(result);
}

}  // namespace fieldlock::page_cache
