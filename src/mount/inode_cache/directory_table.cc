#include "mount/inode_cache/directory_table.h"

#include <algorithm>

#include "mount/fuse/mount_root.h"
#include "mount/inode_cache/saved_tables.h"

namespace fieldlock::mount {

bool DirectoryTable::add_reference(InodeId directory, const EntryName& name) {
  const std::scoped_lock lock{mutex_};
  Entry& entry = entries_[directory];
  ++entry.reference_count;
  entry.is_dropped = false;
  // The kernel may have moved the dentry to the latest name, so a move back needs a confirmation too.
  if (entry.names && entry.names->confirmed.parent == name.parent)
    entry.names->confirmed = entry.names->latest;
  const bool has_moved = entry.names && entry.names->confirmed.parent != name.parent;
  if (!entry.names || entry.names->latest != name)
    set_names(directory, Names{has_moved ? entry.names->confirmed : name, name});
  // Another directory may have had the name in between.
  directories_by_latest_name_[name] = directory;
  return has_moved;
}

void DirectoryTable::remove_references(InodeId directory, std::uint64_t reference_count) {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(directory);
  if (position == entries_.end()) return;
  position->second.reference_count -= reference_count;
  if (position->second.reference_count != 0) return;
  set_names(directory, std::nullopt);
  entries_.erase(position);
}

void DirectoryTable::record_rename(const RenamedEntry& source, const RenamedEntry& target, bool is_exchange) {
  const std::scoped_lock lock{mutex_};
  const auto extract_inode = [this](const RenamedEntry& entry) {
    const auto latest = directories_by_latest_name_.extract(entry.name);
    return entry.inode.value_or(latest ? latest.mapped() : InodeId{});
  };
  const InodeId moved = extract_inode(source);
  if (const InodeId other = extract_inode(target); entries_.contains(other))
    set_names(other, is_exchange ? std::optional{Names{source.name, source.name}} : std::nullopt);
  if (entries_.contains(moved)) set_names(moved, Names{target.name, target.name});
}

void DirectoryTable::record_removal(const EntryName& name) {
  const std::scoped_lock lock{mutex_};
  const auto position = directories_by_latest_name_.find(name);
  if (position != directories_by_latest_name_.end()) set_names(position->second, std::nullopt);
}

void DirectoryTable::record_lookup(const EntryName& name, InodeId inode) {
  const std::scoped_lock lock{mutex_};
  const auto position = directories_by_latest_name_.find(name);
  if (position != directories_by_latest_name_.end() && position->second != inode)
    entries_.at(position->second).is_dropped = true;
}

bool DirectoryTable::is_dropped(InodeId directory) {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(directory);
  return position != entries_.end() && position->second.is_dropped;
}

void DirectoryTable::clear_names(InodeId directory) {
  const std::scoped_lock lock{mutex_};
  if (entries_.contains(directory)) set_names(directory, std::nullopt);
}

bool DirectoryTable::confirm_parent(InodeId directory, InodeId parent) {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(directory);
  if (position == entries_.end() || !position->second.names) return true;
  Names& names = *position->second.names;
  if (names.latest.parent != parent) return false;
  names.confirmed = names.latest;
  return true;
}

InodeId DirectoryTable::find_directory(const RenamedEntry& entry) {
  const std::scoped_lock lock{mutex_};
  if (entry.inode) return entries_.contains(*entry.inode) ? *entry.inode : InodeId{};
  const auto position = directories_by_latest_name_.find(entry.name);
  return position != directories_by_latest_name_.end() ? position->second : InodeId{};
}

void DirectoryTable::record_mismatch(const EntryName& name, InodeId directory) {
  const std::scoped_lock lock{mutex_};
  const auto position = directories_by_latest_name_.find(name);
  if (position != directories_by_latest_name_.end() && position->second == directory)
    directories_by_latest_name_.erase(position);
}

auto DirectoryTable::find_names(InodeId directory) -> std::optional<Names> {
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(directory);
  return position != entries_.end() ? position->second.names : std::nullopt;
}

InodeId DirectoryTable::find_cached_directory(const EntryName& name) {
  const std::scoped_lock lock{mutex_};
  const auto position = directories_by_latest_name_.find(name);
  return position != directories_by_latest_name_.end() && !entries_.at(position->second).is_dropped
             ? position->second
             : InodeId{};
}

std::optional<std::vector<std::string>> DirectoryTable::find_cached_path(EntryName name) {
  const std::scoped_lock lock{mutex_};
  std::vector<std::string> path{name.name};
  while (name.parent != get_mount_root()) {
    const auto position = entries_.find(name.parent);
    // Moves that the kernel has refused can form a cycle.
    if (position == entries_.end() || !position->second.names || path.size() > entries_.size())
      return std::nullopt;
    name = position->second.names->latest;
    path.push_back(name.name);
  }
  std::ranges::reverse(path);
  return path;
}

bool DirectoryTable::has_name(const EntryName& name) {
  const std::scoped_lock lock{mutex_};
  return directories_by_latest_name_.contains(name);
}

bool DirectoryTable::is_moving_to(const EntryName& name) {
  const std::scoped_lock lock{mutex_};
  const auto position = directories_by_latest_name_.find(name);
  return position != directories_by_latest_name_.end() &&
         entries_.at(position->second).names->confirmed.parent != name.parent;
}

bool DirectoryTable::is_empty() {
  const std::scoped_lock lock{mutex_};
  return entries_.empty();
}

void DirectoryTable::set_mount_points(const std::vector<std::vector<std::string>>& paths, bool are_foreign) {
  const std::scoped_lock lock{mutex_};
  std::vector<InodeId>& mount_points = are_foreign ? foreign_mount_points_ : mount_points_;
  mount_points.clear();
  mount_ancestors_.reset();
  for (const std::vector<std::string>& path : paths) {
    InodeId directory = get_mount_root();
    for (const std::string& name : path) {
      const auto position = directories_by_latest_name_.find({directory, name});
      if (position == directories_by_latest_name_.end()) break;
      directory = position->second;
    }
    mount_points.push_back(directory);
  }
}

void DirectoryTable::ensure_mount_ancestors() {
  if (mount_ancestors_) return;
  mount_ancestors_.emplace();
  for (const std::vector<InodeId>* mount_points : {&mount_points_, &foreign_mount_points_}) {
    for (InodeId directory : *mount_points) {
      for (auto position = entries_.find(directory); position != entries_.end() && position->second.names;
           position = entries_.find(directory)) {
        const EntryName& name = position->second.names->latest;
        if (!(*mount_ancestors_)[name.parent].try_emplace(name.name, directory).second) break;
        directory = name.parent;
      }
    }
  }
}

bool DirectoryTable::is_mount_ancestor(InodeId directory) {
  const std::scoped_lock lock{mutex_};
  ensure_mount_ancestors();
  const auto position = entries_.find(directory);
  if (position == entries_.end() || !position->second.names) return false;
  const EntryName& name = position->second.names->latest;
  const auto siblings = mount_ancestors_->find(name.parent);
  if (siblings == mount_ancestors_->end()) return false;
  const auto ancestor = siblings->second.find(name.name);
  return ancestor != siblings->second.end() && ancestor->second == directory;
}

std::map<std::string, InodeId> DirectoryTable::list_mount_ancestors(InodeId parent) {
  const std::scoped_lock lock{mutex_};
  ensure_mount_ancestors();
  const auto position = mount_ancestors_->find(parent);
  return position != mount_ancestors_->end() ? position->second : std::map<std::string, InodeId>{};
}

void DirectoryTable::set_names(InodeId directory, std::optional<Names> names) {
  Entry& entry = entries_.at(directory);
  if (entry.names) {
    if (mount_ancestors_ && mount_ancestors_->contains(entry.names->latest.parent)) mount_ancestors_.reset();
    const auto position = directories_by_latest_name_.find(entry.names->latest);
    if (position != directories_by_latest_name_.end() && position->second == directory)
      directories_by_latest_name_.erase(position);
  }
  if (names) directories_by_latest_name_[names->latest] = directory;
  entry.names = std::move(names);
}

std::vector<SavedDirectory> DirectoryTable::save_state() {
  std::vector<SavedDirectory> saved;
  const std::scoped_lock lock{mutex_};
  for (const auto& [directory, entry] : entries_) {
    const auto end = directories_by_latest_name_.end();
    const auto named = entry.names ? directories_by_latest_name_.find(entry.names->latest) : end;
    saved.push_back({directory, entry.names, entry.reference_count, entry.is_dropped,
                     named != end && named->second == directory});
  }
  return saved;
}

void DirectoryTable::restore_state(const std::vector<SavedDirectory>& saved) {
  const std::scoped_lock lock{mutex_};
  for (const SavedDirectory& entry : saved) {
    entries_[entry.directory] = {entry.names, entry.reference_count, entry.is_dropped};
    if (entry.names && entry.has_latest_name)
      directories_by_latest_name_[entry.names->latest] = entry.directory;
  }
}

}  // namespace fieldlock::mount
