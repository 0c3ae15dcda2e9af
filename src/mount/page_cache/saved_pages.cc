#include "mount/page_cache/saved_pages.h"

#include <utility>

#include "mount/page_cache/leased_file.h"

namespace fieldlock::page_cache {

SavedPages LeasedFile::save_state() {
  const std::scoped_lock lock{mutex_};
  // The next process starts without a descriptor.
  if (descriptor_) observe_inode_size(*descriptor_);
  SavedPages saved{.kernel_size = kernel_size_};
  if (running_call_)
    saved.running_call = {std::to_underlying(running_call_->kind), running_call_->thread_id,
                          running_call_->time};
  if (!contents_) return saved;
  SavedOpenedFile& opened = saved.opened.emplace_back(
      SavedOpenedFile{.last_credentials = last_credentials_,
                      .last_writer_thread_id = last_writer_thread_id_,
                      .creation_directory = creation_directory_,
                      .lease_mode = lease_mode_,
                      .resident_pages = resident_pages_.get_intersection(get_pages_from(0)),
                      .has_mapped_stores = has_mapped_stores_,
                      .write_call_kernel_size = write_call_.kernel_size,
                      .write_call_offset = write_call_.offset,
                      .has_last_page_writeback = write_call_.has_last_page_writeback,
                      .is_write_call_interrupted = write_call_.is_interrupted,
                      .has_write_request = write_call_.has_request,
                      .has_sentinel = has_sentinel_,
                      .append_positions = append_positions_,
                      .max_distant_position = max_distant_position_,
                      .ambiguous_position = ambiguous_position_});
  for (const auto& [id, handle] : handles_)
    opened.handles.push_back(
        {id, handle.is_readable, handle.is_writable, handle.is_appending, handle.size_limit});
  for (const auto& [thread_id, error] : failed_preparations_)
    opened.failed_preparations.push_back({thread_id, error});
  return saved;
}

void LeasedFile::restore_state(const SavedPages& saved) {
  const std::scoped_lock lock{mutex_};
  kernel_size_ = saved.kernel_size;
  if (const auto& call = saved.running_call)
    running_call_ = {RunningCall::Kind{call->kind}, call->thread_id, call->time};
  if (saved.opened.empty()) return;
  const SavedOpenedFile& opened = saved.opened.front();
  attach_contents(mount_.get_contents(inode_));
  for (const SavedPageHandle& handle : opened.handles) {
    count_handle(handles_[handle.id] = {handle.is_readable, handle.is_writable, handle.is_appending,
                                        handle.size_limit},
                 1);
  }
  last_credentials_ = opened.last_credentials;
  last_writer_thread_id_ = opened.last_writer_thread_id;
  creation_directory_ = opened.creation_directory;
  lease_mode_ = opened.lease_mode;
  for (const Range pages : opened.resident_pages) resident_pages_.insert_range(pages);
  has_mapped_stores_ = opened.has_mapped_stores;
  write_call_ = {opened.write_call_kernel_size, opened.write_call_offset, opened.has_last_page_writeback,
                 opened.is_write_call_interrupted, opened.has_write_request};
  for (const auto& [thread_id, error] : opened.failed_preparations)
    failed_preparations_.emplace_back(thread_id, error);
  has_sentinel_ = opened.has_sentinel;
  append_positions_ = opened.append_positions;
  max_distant_position_ = opened.max_distant_position;
  ambiguous_position_ = opened.ambiguous_position;
}

}  // namespace fieldlock::page_cache
