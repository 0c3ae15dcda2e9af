// The handles, reads and changes of a ContentFile. content_lease.cc has its lease.

#include "contents/file/content_file.h"

#include <fmt/format.h>

#include "contents/format/extent_arithmetic.h"

namespace fieldlock::contents {

ContentFile::ContentFile(FileContext& context, InodeId inode, std::function<void()> on_idle)
    : context_(context), inode_(inode), on_idle_(std::move(on_idle)) {}

ContentFile::~ContentFile() {
  if (is_reported_open_) context_.calls.remove_open_file(inode_);
}

HandleId ContentFile::open_handle(const Credentials& credentials, bool is_writable) {
  const HandleId handle{++handle_count_};
  const bool has_reader =
      std::ranges::any_of(handles_, [](const auto& entry) { return !entry.second.is_writable; });
  if (!is_writable || !has_reader) read_credentials_ = credentials;
  if (is_writable) {
    write_credentials_ = credentials;
    publisher_.set_credentials(credentials);
  }
  handles_[handle].is_writable = is_writable;
  update_use();
  if (std::exchange(is_awaiting_first_handle_, false)) dispatch_deferred_recalls();
  return handle;
}

void ContentFile::close_handle(HandleId handle) {
  handles_.erase(handle);
  update_use();
}

void ContentFile::abandon() {
  handles_.clear();
  page_cache_ = nullptr;
  is_awaiting_first_handle_ = shared_requests_.is_pending = exclusive_requests_.is_pending = false;
  drop_lease();
  update_use();
}

void ContentFile::update_use() {
  if (const bool is_used = !handles_.empty() || may_hold_lock(); is_used != is_reported_open_) {
    is_reported_open_ = is_used;
    is_used ? context_.calls.add_open_file(inode_) : context_.calls.remove_open_file(inode_);
  }
  on_idle_();
}

bool ContentFile::may_hold_lock() const { return has_lock_ || is_acquiring_ || pending_release_count_ != 0; }

bool ContentFile::is_idle() const { return !may_hold_lock() && !is_in_transition_ && !loss_; }

FileResult<> ContentFile::check_handle(HandleId handle) const {
  const auto entry = handles_.find(handle);
  if (entry == handles_.end()) return make_file_error(EBADF, "the handle is not open");
  if (entry->second.error) return std::unexpected(*entry->second.error);
  return {};
}

void ContentFile::fail_writable_handles(const FileError& error) {
  context_.record("file.changes_lost");
  context_.report_failure(error.message);
  for (auto& [id, handle] : handles_) {
    if (handle.is_writable && !handle.error) handle.error = error;
  }
}

FileState ContentFile::get_state() const {
  return {mode_, size_, allocated_bytes_, mtime_ns_, publisher_.has_changes(), summary_.version};
}

// --- Reads

FileResult<> ContentFile::check_readable() const {
  if (mode_ == LeaseMode::none || loss_) return make_file_error(lease_needed_error, "a read needs a lease");
  return {};
}

FileRange ContentFile::append_available(FileRange range, ByteSlices& slices) {
  range = intersect_ranges(range, {0, size_});
  while (range.length != 0) {
    const Publisher::Segment segment = publisher_.find_segment(range);
    std::uint64_t length = segment.range.length;
    if (!segment.is_changed) {
      length = view_.append_available(segment.range, slices);
    } else if (segment.bytes.empty()) {
      append_zeros(length, slices);
    } else {
      const SharedBytes copy = share_bytes(std::string{segment.bytes});
      slices.push_back({copy, *copy});
    }
    range = make_range(range.offset + length, range.get_end());
    if (length < segment.range.length) break;
  }
  return range;
}

std::optional<ByteSlices> ContentFile::try_read(std::uint64_t offset, std::size_t length) {
  const FileRange range = intersect_ranges({offset, std::min<std::uint64_t>(length, size_)}, {0, size_});
  ByteSlices slices;
  if (!check_readable() || append_available(range, slices).length != 0) return std::nullopt;
  view_.read_ahead(range);
  has_completed_read_ = true;
  return slices;
}

Task<FileResult<ByteSlices>> ContentFile::read(std::uint64_t offset, std::size_t length) {
  const CountGuard active_read{active_read_count_, &changed_};
  FileRange range = intersect_ranges({offset, std::min<std::uint64_t>(length, size_)}, {0, size_});
  if (check_readable()) view_.read_ahead(range);
  PublishedView::ReadProgress progress{view_.get_reset_count()};
  ByteSlices slices;
  while (true) {
    if (FileResult<> readable = check_readable(); !readable) co_return std::unexpected(readable.error());
    if (view_.get_reset_count() != progress.reset_count)
      co_return make_file_error(lease_needed_error, "the lease has ended");
    range = append_available(range, slices);
    if (range.length == 0) break;
    if (FileResult<> step = co_await view_.fetch_start(publisher_.find_segment(range).range, progress); !step)
      co_return std::unexpected(std::move(step.error()));
  }
  has_completed_read_ = true;
  co_return slices;
}

Task<FileResult<std::uint64_t>> ContentFile::seek(std::uint64_t offset, SeekTarget target) {
  const std::uint64_t first_offset = offset;
  while (true) {
    if (FileResult<> readable = check_readable(); !readable) co_return std::unexpected(readable.error());
    if (offset >= size_) {
      if (target == SeekTarget::hole && first_offset < size_) co_return size_;
      co_return make_file_error(ENXIO, "");
    }
    const Publisher::Segment segment = publisher_.find_segment(make_range(offset, size_));
    FileResult<std::pair<FileRange, SeekTarget>> region =
        std::pair{segment.range, segment.bytes.empty() ? SeekTarget::hole : SeekTarget::data};
    if (!segment.is_changed) region = co_await view_.find_region(segment.range);
    if (!region) co_return std::unexpected(std::move(region.error()));
    if (region->second == target) co_return offset;
    offset = region->first.get_end();
  }
}

// --- Changes

bool ContentFile::has_buffer_space() const {
  return loss_ ||
         (!lacks_space() && !publisher_.is_full() && context_.buffered_bytes < context_.writer_limit_bytes);
}

FileResult<> ContentFile::check_change(std::optional<HandleId> handle, FileRange range) const {
  if (handle) {
    if (FileResult<> status = check_handle(*handle); !status) return status;
    if (!handles_.at(*handle).is_writable) return make_file_error(EBADF, "the handle is not writable");
  }
  if (loss_) return make_file_error(EIO, loss_->message);
  if (mode_ != LeaseMode::exclusive)
    return make_file_error(lease_needed_error, "a change needs the exclusive lease");
  if (range.offset > max_file_size_bytes || range.length > max_file_size_bytes - range.offset)
    return make_file_error(EFBIG, fmt::format("a file has at most {} bytes", max_file_size_bytes));
  return {};
}

void ContentFile::buffer_bytes(std::uint64_t offset, std::string_view bytes, const WriteFences& fences) {
  if (bytes.empty()) return;
  size_ = std::max(size_, offset + bytes.size());
  allocated_bytes_ = std::min(size_, allocated_bytes_ + bytes.size());
  mtime_ns_ = context_.scheduler.get_wall_time_ns();
  publisher_.write(offset, bytes, fences);
}

FileResult<> ContentFile::write(HandleId handle, std::uint64_t offset, std::string_view bytes,
                                const WriteFences& fences) {
  FileResult<> result = check_change(handle, {offset, bytes.size()});
  if (const auto& error = publisher_.get_space_error(); result && error) return std::unexpected(*error);
  if (result) buffer_bytes(offset, bytes, fences);
  return result;
}

FileResult<std::uint64_t> ContentFile::append(HandleId handle, std::string_view bytes,
                                              const WriteFences& fences) {
  const std::uint64_t offset = size_;
  if (FileResult<> result = write(handle, offset, bytes, fences); !result)
    return std::unexpected(std::move(result.error()));
  return offset;
}

FileResult<> ContentFile::write_back(std::uint64_t offset, std::string_view bytes,
                                     const WriteFences& fences) {
  if (!check_change(std::nullopt, {})) {
    const FileError error{EIO,
                          fmt::format("the dirty pages of inode {} are lost, because its lease has ended",
                                      std::to_underlying(inode_))};
    fail_writable_handles(error);
    return std::unexpected(error);
  }
  if (offset < size_) buffer_bytes(offset, bytes.substr(0, size_ - offset), fences);
  return {};
}

FileResult<> ContentFile::start_truncation(HandleId handle, std::uint64_t size, const WriteFences& fences) {
  if (FileResult<> result = check_change(handle, {size, 0}); !result) return result;
  if (const auto& error = publisher_.get_space_error(); error && size > size_) return std::unexpected(*error);
  size_ = size;
  allocated_bytes_ = std::min(size_, allocated_bytes_);
  mtime_ns_ = context_.scheduler.get_wall_time_ns();
  publisher_.truncate(size, fences);
  return {};
}

FileResult<> ContentFile::start_hole_punch(HandleId handle, FileRange range, const WriteFences& fences) {
  if (FileResult<> result = check_change(handle, {}); !result) return result;
  if (range.offset >= size_ || range.length == 0) return {};
  mtime_ns_ = context_.scheduler.get_wall_time_ns();
  publisher_.punch_hole({range.offset, std::min(range.length, size_ - range.offset)}, fences);
  return {};
}

void ContentFile::request_publication() {
  if (!loss_) publisher_.request_publication();
}

Future<FileResult<>> ContentFile::flush_changes() {
  if (!loss_ || !publisher_.has_changes()) return publisher_.flush();
  const Future<FileResult<>> failure{context_.scheduler};
  failure.set(std::unexpected(*loss_));
  return failure;
}

Task<FileResult<>> ContentFile::flush(HandleId handle) {
  const Future<FileResult<>> commit = flush_changes();
  FileResult<> result = co_await commit;
  // The handle may have been closed meanwhile.
  co_return result&& handles_.contains(handle) ? check_handle(handle) : std::move(result);
}

}  // namespace fieldlock::contents
