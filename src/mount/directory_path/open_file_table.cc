#include "mount/directory_path/open_file_table.h"

namespace fieldlock::mount {

auto OpenFileTable::acquire_file(InodeId inode) -> Reference {
  const std::scoped_lock lock{mutex_};
  Entry& entry = entries_[inode];
  if (!entry.file) entry.file = std::make_unique<OpenFile>(inode, environment_);
  return add_reference(inode, entry);
}

auto OpenFileTable::find_file(InodeId inode) -> Reference {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(inode);
  return position == entries_.end() ? nullptr : add_reference(inode, position->second);
}

bool OpenFileTable::is_open_for_writing(InodeId inode) {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(inode);
  return position != entries_.end() && position->second.file->is_open_for_writing();
}

auto OpenFileTable::add_reference(InodeId inode, Entry& entry) -> Reference {
  ++entry.reference_count;
  return {entry.file.get(), [this, inode](OpenFile* /*file*/) { release_file(inode); }};
}

void OpenFileTable::release_file(InodeId inode) {
  std::unique_lock lock{mutex_};
  const auto position = entries_.find(inode);
  if (--position->second.reference_count != 0) return;
  auto node = entries_.extract(position);
  lock.unlock();
}

std::vector<InodeId> OpenFileTable::list_inodes() {
  const std::scoped_lock lock{mutex_};
  std::vector<InodeId> inodes;
  inodes.reserve(entries_.size());
  for (const auto& [inode, entry] : entries_) inodes.push_back(inode);
  return inodes;
}

}  // namespace fieldlock::mount
