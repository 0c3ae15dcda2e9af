// The parts of ContentFile and FileTable that hand their state to another process.

#include "contents/file/saved_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "contents/file/file_table.h"

namespace fieldlock::contents {
namespace {

/// Two blocks, so that a stream keeps the store busy.
constexpr std::size_t shrunken_buffer_bytes = 2 * max_block_bytes;

}  // namespace

bool ContentFile::is_settled() const {
  return !is_in_transition_ && !recall_cause_ && !loss_ && !is_acquiring_ && pending_release_count_ == 0 &&
         has_lock_ == (mode_ == LeaseMode::exclusive) && !publisher_.has_changes() && !view_.is_loading_map();
}

SavedFile ContentFile::save_state() const {
  SavedFile saved{.inode = inode_,
                  .handle_count = handle_count_,
                  .read_credentials = read_credentials_,
                  .write_credentials = write_credentials_,
                  .mode = mode_,
                  .generation = generation_,
                  .last_publication_number = publisher_.get_last_number(),
                  .allocated_bytes = allocated_bytes_};
  for (const auto& [id, handle] : handles_) saved.handles.push_back({id, handle.is_writable, handle.error});
  if (has_view_) saved.view = {.size = size_, .mtime_ns = mtime_ns_, .summary = summary_};
  return saved;
}

void ContentFile::restore_state(const SavedFile& saved) {
  for (const SavedHandle& handle : saved.handles) handles_[handle.id] = {handle.is_writable, handle.error};
  handle_count_ = saved.handle_count;
  read_credentials_ = saved.read_credentials;
  write_credentials_ = saved.write_credentials;
  publisher_.set_credentials(write_credentials_);
  mode_ = saved.mode;
  has_lock_ = mode_ == LeaseMode::exclusive;
  generation_ = saved.generation;
  publisher_.continue_generation(generation_, saved.last_publication_number);
  if (saved.view) adopt_size_group(*saved.view);
  allocated_bytes_ = saved.allocated_bytes;
  update_use();
}

// Writers wait for a quarter of the buffer at a time.
FileResult<bool> FileTable::shrink_buffers() {
  for (auto& [inode, entry] : files_) {
    if (entry.file->lacks_space()) {
      return make_file_error(
          ENOSPC, fmt::format("the writes to inode {} wait for space in a quota or the content store",
                              std::to_underlying(inode)));
    }
    entry.file->request_publication();
  }
  std::size_t& limit = context_.writer_limit_bytes;
  if (context_.buffered_bytes <= limit + max_block_bytes)
    limit = std::min(limit, std::max(shrunken_buffer_bytes, context_.buffered_bytes / 4 * 3));
  return context_.buffered_bytes <= shrunken_buffer_bytes + max_block_bytes;
}

void FileTable::restore_buffer_limit() {
  context_.writer_limit_bytes = context_.options.max_buffered_bytes;
  context_.buffer_waiters.notify_all();
}

bool FileTable::try_settle_files() {
  bool is_settled = awaited_creations_.empty();
  for (auto& [inode, entry] : files_) {
    if (entry.file->is_settled()) continue;
    entry.file->request_publication();
    is_settled = false;
  }
  return is_settled;
}

std::vector<SavedFile> FileTable::save_files() const {
  std::vector<SavedFile> saved;
  for (const auto& [inode, entry] : files_) {
    if (entry.user_count != 0) saved.push_back(entry.file->save_state());
  }
  return saved;
}

}  // namespace fieldlock::contents
