#include "mount/orphan_contents.h"

#include <algorithm>
#include <utility>

#include "common/base/clock.h"
#include "mount/errors.h"
#include "mount/sparse_copy.h"

namespace fieldlock::mount {

bool OrphanContents::detect_truncation() {
  SizeGroup& group = file_.get_size_group();
  if (is_private_ || file_.has_final_size() || group.written_size == 0) return false;
  const auto contents = contents_ ? contents_ : file_.open_contents();
  if (!contents) return false;
  const std::uint64_t length = contents->read_metadata().length;
  if (length >= group.written_size) return false;
  group.size = group.written_size = length;
  return true;
}

std::size_t OrphanContents::write_bytes(std::span<const char> bytes, std::uint64_t offset) {
  prepare_to_write();
  const std::size_t byte_count = contents_->write_bytes(bytes, offset);
  record_write(offset + byte_count);
  return byte_count;
}

void OrphanContents::allocate_range(const Allocation& allocation) {
  prepare_to_write();
  contents_->allocate_range(allocation);
  record_write(allocation.get_min_size());
}

void OrphanContents::prepare_to_write() {
  const SizeGroup& group = file_.get_size_group();
  if (!contents_) {
    ContentFile shared =
        file_.get_store().open_file({file_.get_inode(), group.content.generation}, ContentAccess::write);
    if (shared.is_open()) contents_ = std::make_shared<const ContentFile>(std::move(shared));
  }
  if (!is_private_ && (!contents_ || contents_->read_metadata().length != group.written_size))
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
  if (size >= written_size) return;
  if (is_private_) {
    contents_->set_length(size);
  } else {
    make_private_copy(size);
  }
  written_size = size;
}

void OrphanContents::make_private_copy(std::uint64_t length) {
  ContentFile copy = file_.get_store().create_anonymous_file(file_.get_inode());
  if (length != 0) {
    const auto source = contents_ ? contents_ : file_.open_contents();
    if (!source) throw_errno(EIO);
    copy_sparse_file(source->get_descriptor(), copy.get_descriptor(), length);
  }
  contents_ = std::make_shared<const ContentFile>(std::move(copy));
  is_private_ = true;
}

}  // namespace fieldlock::mount
