#include "mount/inode_cache/file_name_table.h"

#include <algorithm>
#include <functional>

#include "mount/inode_cache/saved_tables.h"

namespace fieldlock::mount {

void FileNameTable::add_reference(InodeId file, const EntryName& name, TimePoint request_time) {
  const std::scoped_lock lock{mutex_};
  ++entries_[file].reference_count;
  if (!name.name.empty()) set_file(name, file, request_time);
}

void FileNameTable::remove_references(InodeId file, std::uint64_t reference_count) {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(file);
  if (position == entries_.end()) return;
  position->second.reference_count -= reference_count;
  if (position->second.reference_count != 0) return;
  for (const EntryName& name : position->second.names) files_by_name_.erase(name);
  entries_.erase(position);
}

void FileNameTable::erase_name(const EntryName& name, TimePoint request_time) {
  const std::scoped_lock lock{mutex_};
  set_file(name, {}, request_time);
}

void FileNameTable::record_rename(const RenamedEntry& source, const RenamedEntry& target, bool is_exchange) {
  const std::scoped_lock lock{mutex_};
  const InodeId source_file = find_file(source);
  set_file(source.name, is_exchange ? find_file(target) : InodeId{});
  set_file(target.name, source_file);
}

std::vector<EntryName> FileNameTable::list_names(InodeId file) {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(file);
  if (position == entries_.end()) return {};
  std::vector<EntryName> names{position->second.names.begin(), position->second.names.end()};
  std::ranges::sort(names, std::greater{},
                    [this](const EntryName& name) { return files_by_name_.at(name).request_time; });
  return names;
}

InodeId FileNameTable::find_named_file(const EntryName& name) {
  const std::scoped_lock lock{mutex_};
  return find_file({name});
}

void FileNameTable::set_file(const EntryName& name, InodeId file, TimePoint request_time) {
  if (const auto previous = files_by_name_.find(name); previous != files_by_name_.end()) {
    NamedFile& named_file = previous->second;
    if (request_time < named_file.request_time) return;
    named_file.request_time = request_time;
    if (named_file.file == file) return;
    entries_.at(named_file.file).names.erase(name);
    files_by_name_.erase(previous);
  }
  const auto position = entries_.find(file);
  if (position == entries_.end()) return;
  position->second.names.insert(name);
  files_by_name_.emplace(name, NamedFile{file, request_time});
}

InodeId FileNameTable::find_file(const RenamedEntry& entry) const {
  const auto position = files_by_name_.find(entry.name);
  return entry.inode.value_or(position == files_by_name_.end() ? InodeId{} : position->second.file);
}

std::vector<SavedFileNames> FileNameTable::save_state() {
  std::vector<SavedFileNames> saved;
  const std::scoped_lock lock{mutex_};
  saved.reserve(entries_.size());
  for (const auto& [file, entry] : entries_) {
    auto& names = saved.emplace_back(file, entry.reference_count).names;
    for (const EntryName& name : entry.names) names.push_back({name, files_by_name_.at(name).request_time});
  }
  return saved;
}

void FileNameTable::restore_state(const std::vector<SavedFileNames>& saved) {
  const std::scoped_lock lock{mutex_};
  for (const SavedFileNames& entry : saved) {
    entries_[entry.file].reference_count = entry.reference_count;
    for (const auto& [name, request_time] : entry.names) set_file(name, entry.file, request_time);
  }
}

}  // namespace fieldlock::mount
