#include "mount/operations/directory_stream.h"

#include "common/base/free_memory.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_wait.h"
#include "mount/operations/saved_handles.h"

namespace fieldlock::mount {

DirectoryStream::~DirectoryStream() {
  constexpr std::size_t min_large_entry_count = 50'000;
  if (entries_.size() < min_large_entry_count) return;
  entries_.clear();
  release_free_memory();
}

void DirectoryStream::rewind_stream() {
  entries_.clear();
  cursor_ = "";
}

auto DirectoryStream::find_entry(std::size_t offset) -> const Entry* {
  if (entries_.empty()) read_dot_entries();
  while (offset >= entries_.size() && cursor_) read_page();
  return offset < entries_.size() ? &entries_[offset] : nullptr;
}

void DirectoryStream::read_dot_entries() {
  const Result<StatReply> reply = call_until_deadline(client_, Stat{directory_, Groups::link}, options_);
  if (has_status(reply, Status::stale)) throw_errno(ENOENT);
  entries_ = {{".", directory_}, {"..", check_result(reply).attributes.link->parent}};
}

void DirectoryStream::read_page() {
  const List call{.location = directory_, .cursor = *cursor_, .is_open = true};
  Result<ListReply> result = call_until_deadline(client_, call, options_);
  if (has_status(result, Status::stale)) throw_errno(ENOENT);
  ListReply page = check_result(std::move(result));
  scans_.add_entries(directory_, page.entries, BootClock::now());
  for (DirectoryEntry& entry : page.entries)
    entries_.push_back({std::move(entry.name), entry.attributes.inode, entry.attributes.type});
  cursor_ = std::move(page.cursor);
}

SavedDirectoryStream DirectoryStream::save_state() const {
  SavedDirectoryStream saved{.directory = directory_, .credentials = options_.credentials, .cursor = cursor_};
  for (const Entry& entry : entries_) saved.entries.push_back({entry.name, entry.inode, entry.type});
  return saved;
}

void DirectoryStream::restore_state(SavedDirectoryStream saved) {
  for (SavedDirectoryEntry& entry : saved.entries)
    entries_.push_back({std::move(entry.name), entry.inode, entry.type});
  cursor_ = std::move(saved.cursor);
}

}  // namespace fieldlock::mount
