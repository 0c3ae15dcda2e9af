#include "mount/directory_path/published_file.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "mount/fuse/errors.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {

void PublishedFile::seed_attributes(const Attributes& attributes, Groups groups) {
  if (!attributes_) attributes_ = attributes;
  const auto get_version = [](const SizeGroup& group) {
    return std::pair{group.content.generation, group.ctime_ns};
  };
  if (!has_final_size_ && get_version(*attributes.size) > get_version(get_size_group()))
    attributes_->copy_groups(attributes, groups & Groups::size);
  if (attributes.ownership->ctime_ns > attributes_->ownership->ctime_ns)
    attributes_->copy_groups(attributes, groups & Groups::ownership);
  // The reply to a chmod gives the kernel this link count, which an unlink then decrements.
  if (!is_orphan_ && attributes.link->ctime_ns > attributes_->link->ctime_ns)
    attributes_->copy_groups(attributes, Groups::link);
}

bool PublishedFile::refresh_attributes(const CallOptions& options) {
  bool is_cached = true;
  if (!is_orphan_) {
    const Result<StatReply> reply = call_until_deadline(client_, Stat{inode_, Groups::simple}, options);
    if (accept_status(get_status(reply))) {
      attributes_ = reply->attributes;
      is_cached = reply->is_cached;
    }
  }
  // A descriptor of a superseded generation would keep its space in use.
  if (opened_generation_ != get_size_group().content.generation) contents_.reset();
  // The descriptor keeps the contents readable after the inode's removal.
  if (get_size_group().written_size != 0) std::ignore = open_contents();
  if (should_open_empty_contents_ && !contents_) open_empty_contents();
  return is_cached;
}

void PublishedFile::refresh_ownership(const CallOptions& options) {
  if (is_orphan_) return;
  const Result<StatReply> reply = call_until_deadline(client_, Stat{inode_, Groups::ownership}, options);
  if (accept_status(get_status(reply))) attributes_->ownership = reply->attributes.ownership;
}

std::shared_ptr<const ContentFile> PublishedFile::open_contents() {
  const SizeGroup& group = get_size_group();
  if (std::exchange(opened_generation_, group.content.generation) != group.content.generation)
    contents_.reset();
  if (contents_ && opened_ctime_ns_ == group.ctime_ns) return contents_;
  opened_metadata_.reset();
  try {
    if (ContentFile file = store_.open_file({inode_, opened_generation_}, ContentAccess::read);
        file.is_open()) {
      opened_metadata_ = file.find_metadata();  // Also revalidates the cached pages under NFS's option nocto.
      contents_ = std::make_shared<const ContentFile>(std::move(file));
    }
  } catch (const std::system_error& error) {
    if (!contents_ || !is_descriptor_limit(error.code().value())) throw;
    opened_metadata_ = contents_->find_metadata();
  }
  opened_ctime_ns_ = group.ctime_ns;
  return contents_;
}

std::shared_ptr<const ContentFile> PublishedFile::reopen_contents() {
  opened_ctime_ns_ = 0;
  return open_contents();
}

std::optional<ContentId> PublishedFile::find_open_content() const {
  return contents_ ? std::optional{ContentId{inode_, opened_generation_}} : std::nullopt;
}

bool PublishedFile::has_permanent_state() const {
  const ContentState& content = attributes_->size->content;
  return content.generation != 0 || content.is_tail_valid || content.is_abandoned;
}

void PublishedFile::open_empty_contents() {
  should_open_empty_contents_ = true;
  const SizeGroup& group = get_size_group();
  // Without a content state, the inode's removal writes no record, and the content file would stay.
  if (is_orphan_ || group.written_size != 0 || !has_permanent_state()) return;
  try {
    if (open_contents()) return;
    std::ignore = store_.open_file({inode_, group.content.generation}, ContentAccess::create);
    std::ignore = open_contents();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): an empty file is readable without it.
  }
}

Status PublishedFile::send_request(const SetSize& request, const CallOptions& options) {
  return store_.get_directory().send_with_fingerprint(
      [&] { return get_status(call_until_deadline(client_, request, options)); });
}

Status PublishedFile::send_step(const write_lock::Step& step, std::uint64_t size,
                                const CallOptions& options) {
  return send_request({.location = inode_, .size = size, .is_open_for_writing = true, .step = step}, options);
}

bool PublishedFile::accept_status(Status status) {
  if (status == Status::ok || status == Status::lock_lost) return status == Status::ok;
  if (status == wrong_copy_status) {
    store_.get_directory().detach_as_other_copy();
    throw_errno(EIO);
  }
  if (status != Status::stale || !attributes_) throw_errno(get_errno(status));
  if (!is_orphan_) become_orphan();
  attributes_->link->link_count = 0;
  return false;
}

void PublishedFile::become_orphan() {
  SizeGroup& group = get_size_group();
  const std::optional<FinalSize> final_size = removals_.read_final_size({inode_, group.content.generation});
  if (final_size) {
    // The node of an earlier orphan has the times that were set since the removal.
    if (attributes_->link->link_count != 0 && group.mtime_ns != final_size->mtime_ns) {
      group.mtime_ns = final_size->mtime_ns;
      group.ctime_ns = std::max(group.ctime_ns + 1, group.mtime_ns);
    }
    group.size = final_size->size;
    group.written_size = final_size->written_size;
    group.content.generation = final_size->generation;
    group.content.is_tail_valid = final_size->is_tail_valid;
    group.recovery = final_size->recovery;
  }
  has_final_size_ = final_size.has_value();
  // The last bytes were deleted with the record, so reads must fail.
  if (!final_size && contents_ && contents_->is_outdated()) contents_.reset();
  if (!final_size || final_size->is_tail_valid) include_content_tail();
  is_orphan_ = true;
}

void PublishedFile::include_content_tail() {
  SizeGroup& group = get_size_group();
  const auto contents = open_contents();
  const auto metadata = contents ? contents->find_metadata() : std::nullopt;
  if (!metadata || metadata->length <= group.written_size) return;
  // A writer first removes the truncated bytes, unless it had lost its lock.
  const bool is_trimmed = !group.content.is_abandoned && opened_metadata_ && metadata != opened_metadata_;
  // A truncation to 0 starts a new generation, so one without written bytes had none to cut off.
  const bool was_empty = !group.content.is_abandoned && group.written_size == 0;
  if (!group.content.is_tail_valid && !is_trimmed && !was_empty) return;
  group.written_size = std::max(group.written_size, group.recovery.limit_length(metadata->length));
  group.size = std::max(group.size, group.written_size);
  if (!group.recovery.is_mtime_set) group.mtime_ns = metadata->mtime_ns;
}

}  // namespace fieldlock::mount
