// Operations that change names.

#include "common/protocol/permissions.h"
#include "history/path_walk.h"
#include "history/semantics.h"

namespace fieldlock::history {
namespace {

constexpr InodeId absent{};

bool is_directory(const Execution& execution, InodeId inode) {
  return inode != absent && execution.get_type(inode) == FileType::directory;
}

ParentLink make_link(const Execution& execution, const Entry& entry, InodeId inode) {
  return {entry.directory, is_directory(execution, inode) ? std::string_view{} : entry.name};
}

/// Resolves the parent of a name to change. A path without such a name explains any error.
std::optional<Entry> resolve_entry(Execution& execution, const Location& location) {
  const std::optional<Entry> entry = resolve_parent(execution, location);
  if (!entry || entry->has_plain_name()) return entry;
  execution.get_trace().is_explained = !execution.expects_success();
  return std::nullopt;
}

/// Returns whether the new path has steps that follow those of the old one. One walk serves a common prefix.
bool has_own_walk(const Rename& rename) {
  const auto get_prefix = [](std::string_view path) { return path.substr(0, path.rfind('/') + 1); };
  const std::string_view prefix = get_prefix(rename.new_location.path);
  return !prefix.empty() &&
         (rename.location.base != rename.new_location.base || get_prefix(rename.location.path) != prefix);
}

InodeId look_up(Execution& execution, const Entry& entry) {
  return execution.look_up(entry.directory, entry.name, Check::name, true);
}

bool require_writable(Execution& execution, InodeId directory) {
  return execution.require(execution.is_existing(directory), Status::not_found) &&
         execution.require(execution.has_permission(directory, write_access | execute_access),
                           Status::access_denied);
}

bool require_free_name(Execution& execution, const Entry& entry, FileType type) {
  return require_writable(execution, entry.directory) &&
         execution.require(look_up(execution, entry) == absent, Status::exists) &&
         execution.require(!entry.has_trailing_slash || type == FileType::directory, Status::is_directory) &&
         execution.require(!entry.has_trailing_slash || type == FileType::directory, Status::not_found);
}

bool require_removable(Execution& execution, InodeId directory, InodeId inode) {
  const std::uint32_t uid = execution.get_credentials().uid;
  const auto is_owner = [uid](const OwnershipGroup& ownership) { return ownership.uid == uid; };
  const auto is_unrestricted = [&](const OwnershipGroup& ownership) {
    return (ownership.mode & sticky_bit) == 0 || is_owner(ownership);
  };
  return require_writable(execution, directory) &&
         execution.require(execution.test_ownership(directory, is_unrestricted) ||
                               execution.test_ownership(inode, is_owner),
                           Status::not_permitted);
}

bool require_empty(Execution& execution, InodeId directory) {
  if (!execution.get_input().is_final) return true;
  DirectoryModel& model = execution.get_model().get_directory(directory);
  const Range files = model.get_bounds(Statistic::file_count).get_bounds(execution.get_start());
  const Range children = model.get_bounds(Statistic::subdirectory_count).get_bounds(execution.get_start());
  const bool is_empty = execution.get_input().status == Status::not_empty
                            ? files.high <= 0 && children.high <= 0
                            : files.low <= 0 && children.low <= 0;
  return execution.require(is_empty, Status::not_empty);
}

void count_name(Execution& execution, InodeId directory, InodeId inode, std::int64_t change) {
  const bool is_child = is_directory(execution, inode);
  execution.add_delta(directory, is_child ? Statistic::subdirectory_count : Statistic::file_count,
                      {change, change});
}

/// Orders the change of a regular file's link after the earlier changes of that link, and if it is the oldest
/// link, after those of the file's bytes.
void order_link_change(Execution& execution, InodeId inode, const Links& old_links, const Links& links,
                       ParentLink from, ParentLink to) {
  if (execution.get_type(inode) != FileType::file || from.directory == to.directory) return;
  if (from != ParentLink{}) execution.get_group_delta(from.directory).required_keys.emplace_back(inode, from);
  if (to != ParentLink{}) execution.get_group_delta(to.directory).produced_keys.emplace_back(inode, to);
  if (from != old_links.front()) return;
  order_byte_change(execution, inode, from.directory);
  if (links.empty() || links.front().directory == from.directory) return;
  order_byte_change(execution, inode, links.front().directory);
  execution.get_group_delta(links.front().directory).required_keys.emplace_back(inode, links.front());
}

/// Replaces the link `from` of `inode` with `to`; either may be null. Returns false if `from` is no link.
bool change_link(Execution& execution, InodeId inode, const Entry* from, const Entry* to) {
  if (from != nullptr) count_name(execution, from->directory, inode, -1);
  if (to != nullptr) count_name(execution, to->directory, inode, 1);
  const bool is_child = is_directory(execution, inode);
  if (!is_child && inode != any_file && (from == nullptr || to == nullptr))
    execution.add_link_count_delta(inode, from == nullptr ? 1 : -1);
  if (execution.get_model().has_untracked_links(inode)) return true;
  const RegisterKey key{inode, Field::links};
  const ParentLink from_link = from != nullptr ? make_link(execution, *from, inode) : ParentLink{};
  const ParentLink to_link = to != nullptr ? make_link(execution, *to, inode) : ParentLink{};
  const auto keep_if_consistent = [&](const Links& links) {
    const bool has_from = from == nullptr || std::ranges::count(links, from_link) != 0;
    const bool has_to = to != nullptr && !is_child && std::ranges::count(links, to_link) != 0;
    return has_from && !has_to ? links : Links{};
  };
  Links links = execution.observe<Links>(key, Check::field_group, true, keep_if_consistent).value_or(Links{});
  if (links.empty()) return false;
  Links old_links = links;
  const InodeId old_holder = links.front().directory;
  if (from == nullptr) {
    links.push_back(to_link);
  } else if (to == nullptr) {
    std::erase(links, from_link);
  } else {
    std::ranges::replace(links, from_link, to_link);
  }
  if (links.empty() || links.front().directory != old_holder) {
    const Range size = get_size_range(execution, inode);
    execution.add_delta(old_holder, Statistic::byte_count, -size);
    if (!links.empty()) execution.add_delta(links.front().directory, Statistic::byte_count, size);
  }
  order_link_change(execution, inode, old_links, links, from_link, to_link);
  execution.write(key, std::move(links));
  execution.get_trace().writes.back().old_links = std::move(old_links);
  return true;
}

void bind_name(Execution& execution, const Entry& entry, InodeId inode) {
  execution.write({entry.directory, Field::name, entry.name}, inode);
}

std::optional<Ownership> observe_new_ownership(Execution& execution, InodeId directory, FileType type,
                                               std::uint32_t mode, std::uint32_t umask) {
  const auto inherit = [&](const Ownership& parent) {
    return inherit_ownership(execution, parent, type, mode, umask);
  };
  return execution.observe<Ownership>({directory, Field::ownership}, Check::permission, false, inherit);
}

void add_inode(Execution& execution, const Entry& entry, FileType type, const Ownership& ownership,
               std::uint64_t size) {
  const InodeId inode = execution.get_input().created_inode;
  bind_name(execution, entry, inode);
  count_name(execution, entry.directory, inode, 1);
  if (type == FileType::file) order_byte_change(execution, inode, entry.directory);
  execution.write({inode, Field::ownership}, ownership);
  execution.write({inode, Field::links}, Links{make_link(execution, entry, inode)});
  if (type != FileType::directory) execution.write({inode, Field::size}, size);
  execution.succeed();
}

void create_inode(Execution& execution, const Location& location, FileType type, std::uint32_t mode,
                  std::uint32_t umask, std::uint64_t size) {
  const std::optional<Entry> entry = resolve_entry(execution, location);
  if (!entry || !require_free_name(execution, *entry, type) || !execution.expects_success()) return;
  if (const auto ownership = observe_new_ownership(execution, entry->directory, type, mode, umask))
    add_inode(execution, *entry, type, *ownership, size);
}

void remove_name(Execution& execution, const Location& location, bool expects_directory) {
  const std::optional<Entry> entry = resolve_entry(execution, location);
  if (!entry || !require_writable(execution, entry->directory)) return;
  const InodeId inode = look_up(execution, *entry);
  if (!execution.require_strictly(inode != absent, Status::not_found)) return;
  const bool is_child = is_directory(execution, inode);
  if (require_removable(execution, entry->directory, inode) &&
      execution.require(is_child || !(expects_directory || entry->has_trailing_slash),
                        Status::not_directory) &&
      execution.require(!is_child || expects_directory, Status::is_directory) &&
      (!is_child || require_empty(execution, inode)) && execution.expects_success() &&
      change_link(execution, inode, &*entry, nullptr)) {
    bind_name(execution, *entry, absent);
    execution.succeed();
  }
}

/// Returns whether some chain of possible parents leads from `directory` to `goal` and avoids `excluded`.
bool may_reach(Execution& execution, InodeId directory, InodeId goal, InodeId excluded) {
  std::vector<InodeId> reached{directory};
  for (std::size_t index = 0; index < reached.size(); ++index) {
    if (reached[index] == excluded) continue;
    if (reached[index] == goal) return true;
    for (const InodeId parent : execution.list_possible_parents(reached[index])) {
      if (std::ranges::count(reached, parent) == 0) reached.push_back(parent);
    }
  }
  return false;
}

/// Requires that `ancestor` is not `directory` or above it.
bool require_outside(Execution& execution, InodeId directory, InodeId ancestor, Status error) {
  const bool is_outside = execution.get_input().status == error
                              ? !may_reach(execution, directory, ancestor, absent)
                              : may_reach(execution, directory, root_inode, ancestor);
  return execution.require(is_outside, error);
}

bool require_detachable(Execution& execution, const Entry& from, const Entry& to, InodeId inode) {
  if (!require_removable(execution, from.directory, inode)) return false;
  return !is_directory(execution, inode) || from.directory == to.directory ||
         (require_outside(execution, to.directory, inode, Status::invalid_argument) &&
          execution.require(execution.has_permission(inode, write_access), Status::access_denied));
}

void exchange_names(Execution& execution, const Entry& first, const Entry& second, InodeId source,
                    InodeId target) {
  if (require_detachable(execution, first, second, source) &&
      require_detachable(execution, second, first, target) && execution.expects_success() &&
      change_link(execution, source, &first, &second) && change_link(execution, target, &second, &first)) {
    bind_name(execution, first, target);
    bind_name(execution, second, source);
    execution.succeed();
  }
}

bool require_movable(Execution& execution, const Entry& from, const Entry& to, InodeId source,
                     InodeId target) {
  const bool is_child = is_directory(execution, source);
  if (!require_detachable(execution, from, to, source)) return false;
  if (target == absent) return require_writable(execution, to.directory);
  const bool replaces_child = is_directory(execution, target);
  return require_removable(execution, to.directory, target) &&
         execution.require(!is_child || replaces_child, Status::not_directory) &&
         execution.require(is_child || !replaces_child, Status::is_directory) &&
         (!replaces_child || require_empty(execution, target));
}

bool require_linkable(Execution& execution, InodeId inode) {
  // The model does not track a file's setgid bit.
  const bool is_refused = execution.get_input().status == Status::not_permitted;
  const auto is_linkable = [&](OwnershipGroup ownership) {
    if (is_refused) ownership.mode |= setgid_bit;
    return may_link_protected(execution.get_credentials(), execution.get_type(inode), ownership);
  };
  return execution.require(execution.test_ownership(inode, is_linkable), Status::not_permitted);
}

}  // namespace

void execute(Execution& execution, const Create& request) {
  create_inode(execution, request.location, FileType::file, request.mode, request.umask, 0);
}

void execute(Execution& execution, const PublishFile& request) {
  const std::optional<Entry> entry = resolve_entry(execution, request.location);
  if (!entry || !execution.require(!entry->has_trailing_slash, Status::is_directory) ||
      !require_writable(execution, entry->directory))
    return;
  const InodeId target = look_up(execution, *entry);
  if (!execution.require(!request.no_replace || target == absent, Status::exists) ||
      (target != absent && !require_removable(execution, entry->directory, target)) ||
      !execution.require(!is_directory(execution, target), Status::is_directory))
    return;
  std::optional<Ownership> ownership =
      observe_new_ownership(execution, entry->directory, FileType::file, request.mode, /*umask=*/0);
  if (!ownership) return;
  ownership = change_owner(execution.get_credentials(), *ownership, request.uid, request.gid);
  if (!execution.require_strictly(ownership.has_value(), Status::not_permitted) || !ownership ||
      !execution.expects_success() || (target != absent && !change_link(execution, target, &*entry, nullptr)))
    return;
  const InodeId inode = execution.get_input().created_inode;
  const std::uint64_t size = std::max<std::uint64_t>(request.size, request.bytes.size());
  if (size > max_tracked_size_bytes) {
    execution.get_trace().oversized_file = inode;
    return;
  }
  const auto byte_count = static_cast<std::int64_t>(size);
  execution.add_delta(entry->directory, Statistic::byte_count, {byte_count, byte_count});
  if (request.mtime_ns) execution.write({inode, Field::mtime}, Mtime{request.mtime_ns});
  add_inode(execution, *entry, FileType::file, *ownership, size);
}

void execute(Execution& execution, const Mkdir& request) {
  create_inode(execution, request.location, FileType::directory, request.mode, request.umask, 0);
}

void execute(Execution& execution, const Symlink& request) {
  if (!execution.require(!request.target.empty(), Status::not_found)) return;
  create_inode(execution, request.location, FileType::symlink, 0777, /*umask=*/0, request.target.size());
}

void execute(Execution& execution, const Link& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, false);
  if (inode && execution.is_single_user() && !require_linkable(execution, *inode)) return;
  const std::optional<Entry> entry = inode ? resolve_entry(execution, request.new_location) : std::nullopt;
  if (inode && entry && require_free_name(execution, *entry, FileType::file) &&
      execution.require(!is_directory(execution, *inode), Status::not_permitted) &&
      execution.expects_success() && change_link(execution, *inode, nullptr, &*entry)) {
    bind_name(execution, *entry, *inode);
    execution.succeed();
  }
}

void execute(Execution& execution, const Unlink& request) { remove_name(execution, request.location, false); }

void execute(Execution& execution, const Rmdir& request) { remove_name(execution, request.location, true); }

void execute(Execution& execution, const Rename& request) {
  const std::optional<Entry> from = resolve_entry(execution, request.location);
  if (!has_own_walk(request)) execution.reset_read_order();
  const std::optional<Entry> to = from ? resolve_entry(execution, request.new_location) : std::nullopt;
  if (!from || !to) return;
  const InodeId source = look_up(execution, *from);
  if (!execution.require_strictly(source != absent, Status::not_found)) return;
  const bool is_same_name = from->directory == to->directory && from->name == to->name;
  const InodeId target = is_same_name ? source : look_up(execution, *to);
  if (request.should_exchange &&
      !(execution.require_strictly(target != absent, Status::not_found) &&
        execution.require(!to->has_trailing_slash || is_directory(execution, target),
                          Status::not_directory))) {
    return;
  }
  const bool has_slash = from->has_trailing_slash || (to->has_trailing_slash && !request.should_exchange);
  if (!execution.require(!request.no_replace || target == absent, Status::exists) ||
      !execution.require(!has_slash || is_directory(execution, source), Status::not_directory)) {
    return;
  }
  if (source == target && (is_same_name || source != any_file || execution.guess(Check::atomic_rename))) {
    if (is_same_name || !is_directory(execution, source)) execution.succeed();
    return;
  }
  if (request.should_exchange) return exchange_names(execution, *from, *to, source, target);
  if (require_movable(execution, *from, *to, source, target) && execution.expects_success() &&
      change_link(execution, source, &*from, &*to) &&
      (target == absent || change_link(execution, target, &*to, nullptr))) {
    bind_name(execution, *from, absent);
    bind_name(execution, *to, source);
    execution.succeed();
  }
}

}  // namespace fieldlock::history
