#include "mount/directory_path/orphan_contents.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>
#include <tuple>
#include <utility>

#include "common/base/clock.h"
#include "mount/directory_path/sparse_copy.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

constexpr Duration lock_poll_interval = 5ms;

}  // namespace

void OrphanContents::record_file_lock() {
  has_had_file_lock_ = true;
  if (!is_shared()) return;
  std::ignore = file_.reopen_contents();
  adopt_shared_length();
}

void OrphanContents::close_shared_contents() {
  if (contents_ && file_.open_contents() && !file_.get_store().is_deleted(get_content_id()))
    contents_.reset();
}

bool OrphanContents::refresh_size() { return is_shared() ? adopt_shared_length() : detect_truncation(); }

void OrphanContents::prepare_change() {
  refresh_size();
  std::ignore = prepare_shared_change();
}

ContentId OrphanContents::get_content_id() const {
  return {file_.get_inode(), file_.get_size_group().content.generation};
}

std::shared_ptr<const ContentFile> OrphanContents::find_contents() {
  return contents_ ? contents_ : file_.open_contents();
}

bool OrphanContents::detect_truncation() {
  SizeGroup& group = file_.get_size_group();
  if (is_private_ || group.written_size == 0) return false;
  const auto contents = find_contents();
  if (!contents || (file_.has_final_size() && !contents->has_exact_length())) return false;
  const std::uint64_t length = contents->read_metadata().length;
  if (length >= group.written_size) return false;
  group.size = group.written_size = length;
  return true;
}

bool OrphanContents::adopt_shared_length() {
  const auto contents = find_contents();
  if (!contents) return false;
  SizeGroup& group = file_.get_size_group();
  const bool is_exact = contents->has_exact_length();
  const std::optional<ContentFile::Metadata> metadata = contents->find_metadata();
  if (!metadata) return false;
  // Without the mark, only the appends of a mount that took no lock, or had not noticed the removal, count.
  if (!is_exact && (may_have_truncated_bytes(group) || metadata->length <= group.written_size)) return false;
  const std::uint64_t size = is_exact ? metadata->length : std::max(group.size, metadata->length);
  group.written_size = metadata->length;
  if (std::exchange(group.size, size) == size) return false;
  group.mtime_ns = group.ctime_ns = read_wall_time_ns();
  return true;
}

std::size_t OrphanContents::write_bytes(std::span<const char> bytes, std::uint64_t offset) {
  prepare_to_write(offset + bytes.size());
  const std::size_t byte_count = contents_->write_bytes(bytes, offset);
  record_write(offset + byte_count);
  return byte_count;
}

void OrphanContents::allocate_range(const Allocation& allocation) {
  prepare_to_write(allocation.get_min_size());
  is_shared() ? contents_->allocate_shared_range(allocation) : contents_->allocate_range(allocation);
  record_write(allocation.get_min_size());
}

void OrphanContents::open_for_writing() {
  if (contents_) return;
  // The removal record frees a file that is created here.
  const bool should_create = is_shared() && file_.get_size_group().written_size == 0;
  ContentFile contents = file_.get_store().open_file(
      get_content_id(), should_create ? ContentAccess::create : ContentAccess::write);
  if (contents.is_open()) contents_ = std::make_shared<const ContentFile>(std::move(contents));
}

bool OrphanContents::prepare_shared_change() {
  if (!is_shared()) return false;
  open_for_writing();
  if (!contents_) return false;
  // Other mounts write only after the mark, so a length that precedes its absence has none of their bytes.
  const std::uint64_t length = contents_->read_metadata().length;
  if (contents_->has_exact_length()) return true;
  SizeGroup& group = file_.get_size_group();
  if (length < group.written_size) return false;
  const bool should_trim = length > group.written_size && may_have_truncated_bytes(group);
  const bool should_resize = should_trim || group.size > length;
  // The holders of other ranges do the same, and a later set_length would cut off their writes.
  if (should_resize) lock_contents();
  const absl::Cleanup cleanup{[&] {
    if (should_resize) contents_->unlock();
  }};
  if (should_resize) {
    if (contents_->has_exact_length()) return true;
    if (should_trim) contents_->set_length(group.written_size);
    if (group.size > group.written_size) contents_->set_length(group.size);
  }
  group.written_size = group.size;
  return contents_->mark_exact_length();
}

std::shared_ptr<const ContentFile> OrphanContents::lock_shared_contents() {
  if (!is_shared() || !contents_) return nullptr;
  // An flock has no lease, and nothing repeats a failed writeback. So a paused holder is not awaited again.
  constexpr Duration holder_timeout = 1s;
  const TimePoint deadline = BootClock::now() + holder_timeout;
  while (!contents_->try_lock()) {
    is_lock_holder_stalled_ = is_lock_holder_stalled_ || BootClock::now() >= deadline;
    if (is_lock_holder_stalled_) return nullptr;
    std::this_thread::sleep_for(lock_poll_interval);
  }
  is_lock_holder_stalled_ = false;
  return contents_;
}

void OrphanContents::lock_contents() const {
  const auto try_lock = [&](Duration /*max_duration*/) {
    if (contents_->try_lock()) return true;
    std::this_thread::sleep_for(lock_poll_interval);
    return false;
  };
  if (!poll_until_deadline(try_lock)) throw_errno(EAGAIN);
}

void OrphanContents::prepare_to_write(std::uint64_t end_offset) {
  if (is_private_ || prepare_shared_change()) return;
  open_for_writing();
  const SizeGroup& group = file_.get_size_group();
  // The holder of a file lock on another mount would take such an append for truncated bytes.
  const bool is_ambiguous_append =
      file_.has_final_size() && may_have_truncated_bytes(group) && end_offset > group.written_size;
  if (!contents_ || is_ambiguous_append || contents_->read_metadata().length != group.written_size)
    make_private_copy(group.written_size);
}

void OrphanContents::record_write(std::uint64_t end_offset) {
  SizeGroup& group = file_.get_size_group();
  group.written_size = std::max(group.written_size, end_offset);
  group.size = std::max(group.size, group.written_size);
  group.mtime_ns = group.ctime_ns = read_wall_time_ns();
}

void OrphanContents::truncate_contents(std::uint64_t size) {
  std::uint64_t& written_size = file_.get_size_group().written_size;
  const bool is_shared_change = prepare_shared_change();
  if (size >= written_size && !is_shared_change) return;
  if (is_private_ || is_shared_change) {
    contents_->set_length(size);
  } else {
    make_private_copy(size);
  }
  written_size = size;
}

void OrphanContents::make_private_copy(std::uint64_t length) {
  ContentFile copy = file_.get_store().create_anonymous_file(file_.get_inode());
  if (length != 0) {
    const auto source = find_contents();
    if (!source) throw_errno(EIO);
    copy_sparse_file(source->get_descriptor(), copy.get_descriptor(), length);
  }
  contents_ = std::make_shared<const ContentFile>(std::move(copy));
  is_private_ = true;
}

}  // namespace fieldlock::mount
