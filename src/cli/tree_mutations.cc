#include "cli/tree_mutations.h"

#include <map>
#include <set>

namespace fieldlock::cli {
namespace {

/// Returns "" for the root.
std::string strip_trailing_slashes(const std::string& path) {
  return path.substr(0, path.find_last_not_of('/') + 1);
}

std::size_t count_components(std::string_view path) {
  std::size_t component_count = 0;
  for (std::size_t index = 1; index < path.size(); ++index) {
    if (path[index - 1] == '/' && path[index] != '/') ++component_count;
  }
  return component_count;
}

/// Succeeds if the path is a directory afterwards, whoever created it.
Task<Result<void>> ensure_directory(TreeWalker& walker, Mkdir request) {
  Result<InodeReply> created = co_await walker.call(request);
  const std::string path = strip_trailing_slashes(request.location.path);
  if (!created && created.error().status == Status::not_found && count_components(path) > 1) {
    const Result<void> parent =
        co_await ensure_directory(walker, Mkdir{.location = path.substr(0, path.rfind('/'))});
    if (!parent) co_return parent;
    created = co_await walker.call(request);
  }
  if (created) {
    walker.count_entry();
    co_return {};
  }
  if (created.error().status == Status::exists) {
    const Result<TreeEntry> existing =
        co_await walker.find_operand(request.location.path, Groups::none, true);
    if (existing && existing->is_directory()) co_return {};
  }
  co_return std::unexpected(created.error());
}

Task<> make_directory(TreeWalker& walker, Mkdir request) {
  const Result<void> result = co_await ensure_directory(walker, request);
  if (!result) walker.report_error(request.location.path, result.error());
}

Task<> remove_entry(TreeWalker& walker, TreeEntry entry) {
  if (entry.depth > 0 && entry.is_directory() && !co_await walker.refresh_entry(entry)) co_return;
  if (!entry.is_directory()) {
    walker.record_result(entry, co_await walker.call(Unlink{entry.location}));
    co_return;
  }
  const std::uint64_t earlier_failure_count = walker.get_failure_count();
  const Result<void> listed = co_await walker.visit_children(
      entry, Groups::none, [&walker](TreeEntry child) { return remove_entry(walker, std::move(child)); });
  // An empty directory can be removed even if it cannot be listed.
  const Result<EmptyReply> removed = co_await walker.call(Rmdir{entry.location});
  const bool is_not_empty = !removed && removed.error().status == Status::not_empty;
  if (is_not_empty && !listed) {
    walker.record_result(entry, listed);
  } else if (!is_not_empty || walker.get_failure_count() == earlier_failure_count) {
    walker.record_result(entry, removed);
  }
}

Error make_refusal(Status status, std::string_view subject) {
  return {.status = status, .message = fmt::format("refusing to remove {}", subject)};
}

Task<Result<TreeEntry>> find_removable_operand(TreeWalker& walker, std::string path, bool is_recursive) {
  // A trailing slash would follow a symlink, and its target's contents would be removed.
  const std::string stripped = strip_trailing_slashes(path);
  if (stripped.empty()) co_return std::unexpected(make_refusal(Status::busy, "the root directory"));
  if (stripped.ends_with("/.") || stripped.ends_with("/..")) {
    co_return std::unexpected(make_refusal(Status::invalid_argument, "'.' or '..'"));
  }
  Result<TreeEntry> entry = co_await walker.find_operand(stripped, Groups::none, false);
  if (entry && entry->is_directory() && !is_recursive) {
    co_return std::unexpected(make_refusal(Status::is_directory, "a directory without -r"));
  }
  if (entry && !entry->is_directory() && stripped != path) {
    co_return std::unexpected(Error{.status = Status::not_directory});
  }
  co_return entry;
}

/// Whether to change a directory before its entries. The order is the one that keeps the owner able to list
/// it.
bool changes_directory_first(const Chmod& request) { return (request.mode & 0500U) == 0500U; }
bool changes_directory_first(const Chown& /*request*/) { return false; }

bool needs_change(const Chmod& request, const Attributes& attributes) {
  return attributes.type != FileType::symlink && attributes.ownership->mode != request.mode;
}

bool needs_change(const Chown& request, const Attributes& attributes) {
  const OwnershipGroup& ownership = *attributes.ownership;
  return request.uid.value_or(ownership.uid) != ownership.uid ||
         request.gid.value_or(ownership.gid) != ownership.gid;
}

template <class Request>
Task<bool> change_entry(TreeWalker& walker, Request request, TreeEntry entry);

/// Changes the entries of one directory. A listing misses a name that moves behind its cursor, so a second
/// listing looks for entries that are still unchanged.
template <class Request>
class DirectoryChange {
 public:
  DirectoryChange(TreeWalker& walker, const Request& request) : walker_(walker), request_(request) {}

  Task<> change_children(const TreeEntry& directory) {
    const auto visit_child = [this](TreeEntry child) { return change_child(std::move(child)); };
    Result<void> listed = co_await walker_.visit_children(directory, Groups::link, visit_child);
    if (!listed && listed.error().status == Status::access_denied) {
      // Names alone need no search permission, and each then gets its own error.
      listed = co_await walker_.visit_children(directory, Groups::none, visit_child);
    } else if (listed) {
      listed = co_await walker_.visit_children(
          directory, Groups::link | Groups::ownership,
          [this](TreeEntry child) { return change_missed_child(std::move(child)); });
    }
    if (!listed) walker_.report_entry_error(directory, listed.error());
    for (const auto& [inode, entry] : lost_entries_) {
      walker_.report_error(entry.build_path(), {.status = Status::not_found,
                                                .message = "it lost this name meanwhile, and is unchanged"});
    }
  }

 private:
  Task<> change_missed_child(TreeEntry entry) {
    const Attributes& attributes = entry.attributes;
    lost_entries_.erase(attributes.inode);
    if (!finished_inodes_.contains(attributes.inode) &&
        (entry.is_directory() || needs_change(request_, attributes)))
      co_await change_child(std::move(entry));
  }

  /// Looks the name up again, like TreeWalker::refresh_entry. But a listed inode that was renamed must not
  /// silently keep its old mode or owner.
  Task<> change_child(TreeEntry entry) {
    const Result<StatReply> named =
        co_await walker_.call(Stat{entry.location, Groups::none, /*follow=*/false});
    if (!named && named.error().status != Status::not_found) co_return report_failure(entry, named.error());
    if (!named || named->attributes.inode != entry.attributes.inode) co_await change_renamed_child(entry);
    if (!named) co_return;
    entry.attributes = named->attributes;
    co_await change_inode(std::move(entry));
  }

  Task<> change_renamed_child(const TreeEntry& entry) {
    const Result<StatReply> listed =
        co_await walker_.call(Stat{entry.attributes.inode, Groups::link, /*follow=*/false});
    if (!listed) co_return report_failure(entry, listed.error());
    const LinkGroup& link = *listed->attributes.link;
    if (link.parent == entry.location.base) {
      co_await change_inode(entry);
    } else if (!entry.attributes.link || link.link_count >= entry.attributes.link->link_count) {
      // `parent` is that of the oldest link, so the second listing may still show this one.
      lost_entries_.emplace(entry.attributes.inode, entry);
    }
  }

  Task<> change_inode(TreeEntry entry) {
    const InodeId inode = entry.attributes.inode;
    if (entry.is_directory() && !finished_inodes_.insert(inode).second) co_return;
    if (!co_await change_entry(walker_, request_, std::move(entry))) finished_inodes_.insert(inode);
  }

  void report_failure(const TreeEntry& entry, const Error& error) {
    finished_inodes_.insert(entry.attributes.inode);
    walker_.report_entry_error(entry, error);
  }

  TreeWalker& walker_;
  const Request& request_;
  /// Subdirectories, and files whose change failed. The attributes of any other file show that it is done.
  std::set<InodeId> finished_inodes_;
  std::map<InodeId, TreeEntry> lost_entries_;
};

template <class Request>
Task<bool> change_attributes(TreeWalker& walker, const Request& request, const TreeEntry& entry) {
  const Result<typename Request::Reply> result = co_await walker.call(request);
  walker.record_result(entry, result);
  co_return result.has_value();
}

/// Returns whether `entry` itself needs no further attempt. It is addressed by handle, so that a name
/// replaced by a symlink after the listing is not followed.
template <class Request>
Task<bool> change_entry(TreeWalker& walker, Request request, TreeEntry entry) {
  if (std::same_as<Request, Chmod> && entry.attributes.type == FileType::symlink) co_return true;
  // An operand's path is resolved again if its file is replaced meanwhile.
  if (entry.depth > 0 || entry.is_directory()) request.location = entry.attributes.inode;
  bool is_changed = false;
  if (changes_directory_first(request)) is_changed = co_await change_attributes(walker, request, entry);
  if (entry.is_directory()) {
    DirectoryChange<Request> change{walker, request};
    co_await change.change_children(entry);
  }
  if (!changes_directory_first(request)) is_changed = co_await change_attributes(walker, request, entry);
  co_return is_changed;
}

template <class Request>
Task<> change_operand(TreeWalker& walker, Request request, bool follow) {
  Result<TreeEntry> entry = co_await walker.find_operand(request.location.path, Groups::none, follow);
  if (entry) {
    co_await change_entry(walker, request, std::move(*entry));
  } else {
    walker.report_error(request.location.path, entry.error());
  }
}

}  // namespace

Task<> make_directories(TreeWalker& walker, std::vector<std::string> paths, Mkdir settings) {
  // An operand that is another's ancestor is created first, so that it gets the requested mode and layout.
  std::map<std::size_t, std::vector<std::string>> paths_by_depth;
  for (std::string& path : paths) paths_by_depth[count_components(path)].push_back(std::move(path));
  for (const auto& [depth, level_paths] : paths_by_depth) {
    TreeWalker::TaskGroup level{walker};
    for (const std::string& path : level_paths) {
      settings.location = path;
      co_await level.start_task(make_directory(walker, settings));
    }
    co_await level.wait_for_tasks();
  }
}

Task<> remove_path(TreeWalker& walker, std::string path, RemoveOptions options) {
  Result<TreeEntry> entry = co_await find_removable_operand(walker, path, options.is_recursive);
  if (entry) {
    entry->may_vanish = options.ignores_missing;
    co_await remove_entry(walker, std::move(*entry));
  } else if (!options.ignores_missing || entry.error().status != Status::not_found) {
    walker.report_error(path, entry.error());
  }
}

Task<> change_tree(TreeWalker& walker, Chmod request) {
  return change_operand(walker, std::move(request), true);
}

Task<> change_tree(TreeWalker& walker, Chown request) {
  request.follow = false;
  return change_operand(walker, std::move(request), false);
}

}  // namespace fieldlock::cli
