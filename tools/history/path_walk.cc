#include "history/path_walk.h"

#include <bit>

#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"

namespace fieldlock::history {
namespace {

/// The (directory, target) pairs of the symlinks whose targets each ended with the next one.
using Chain = std::vector<std::pair<InodeId, std::string_view>>;

class PathWalk {
 public:
  explicit PathWalk(Execution& execution) : execution_(execution) {}

  std::optional<InodeId> resolve_base(const Location& location) {
    if (location.path.starts_with('/')) return root_inode;
    if (location.base == InodeId{}) {
      execution_.require_strictly(false,
                                  location.path.empty() ? Status::not_found : Status::invalid_argument);
      return std::nullopt;
    }
    const Model& model = execution_.get_model();
    if (const std::optional<InodeId> base = model.find_inode(location.base))
      return !execution_.is_single_user() || require_searchable_ancestors(*base) ? base : std::nullopt;
    // The handle belongs to a creation without a reply, or to no inode.
    const std::vector<InodeId>& candidates = model.get_possible_placeholders();
    if (const std::size_t index = execution_.choose(candidates.size() + 1); index < candidates.size())
      return model.normalize(candidates[index]);
    execution_.get_trace().is_unbounded = candidates.empty();
    execution_.require_strictly(false, Status::not_found);
    return std::nullopt;
  }

  std::optional<Entry> walk_to_parent(InodeId directory, std::string_view path) {
    if (path.starts_with('/')) directory = root_inode;
    const bool has_trailing_slash = path.ends_with('/');
    for (path = skip_slashes(path); !path.empty();) {
      const std::string_view name = path.substr(0, path.find('/'));
      path = skip_slashes(path.substr(name.size()));
      if (!require_search(directory)) return std::nullopt;
      if (path.empty()) return Entry{directory, name, has_trailing_slash};
      continuation_.push_back(get_address(path));
      const std::optional<InodeId> child = step({directory, name, true}, true, Check::path);
      if (!child || execution_.is_state_visited({std::to_underlying(*child), follow_count_}, continuation_))
        return std::nullopt;
      continuation_.pop_back();
      directory = *child;
    }
    return Entry{directory};
  }

  std::optional<InodeId> walk(InodeId directory, std::string_view path, bool follow, Check check,
                              Chain chain = {}) {
    const std::optional<Entry> entry = walk_to_parent(directory, path);
    return entry ? step(*entry, follow, check, std::move(chain)) : std::nullopt;
  }

 private:
  static std::string_view skip_slashes(std::string_view path) {
    return path.substr(std::min(path.find_first_not_of('/'), path.size()));
  }

  static std::uint64_t get_address(std::string_view text) {
    return std::bit_cast<std::uintptr_t>(text.data());
  }

  bool require_directory(InodeId inode) {
    return execution_.require_strictly(execution_.get_type(inode) == FileType::directory,
                                       Status::not_directory);
  }

  bool require_search(InodeId directory) {
    if (!require_directory(directory)) return false;
    if (execution_.has_permission(directory, execute_access)) return true;
    // A directory that was removed since the last step has no ownership to check.
    const bool is_removed =
        execution_.get_input().status == Status::not_found && !execution_.is_existing(directory);
    return execution_.require_strictly(false, is_removed ? Status::not_found : Status::access_denied);
  }

  /// A file with several links is exempt, because the user may reach it through any of them. That needs a
  /// signature, which the user must have for each handle in the history.
  bool require_searchable_ancestors(InodeId inode) {
    const auto get_parent = [](const Links& links) {
      return links.size() == 1 ? links.front().directory : InodeId{};
    };
    // Links from different instants can form a cycle.
    for (absl::flat_hash_set<InodeId> visited{root_inode}; visited.insert(inode).second;) {
      if (execution_.get_model().has_untracked_links(inode))
        return execution_.require_strictly(execution_.guess(Check::permission), Status::access_denied);
      inode = execution_.observe<Links>({inode, Field::links}, Check::path, false, get_parent)
                  .value_or(InodeId{});
      if (inode == InodeId{}) break;
      if (!require_search(inode)) return false;
    }
    return true;
  }

  /// Symlinks with equal targets continue the walk in the same way, so the first represents all of them.
  InodeId look_up_followed(const Entry& entry, Check check) {
    Model& model = execution_.get_model();
    absl::InlinedVector<std::pair<std::string_view, InodeId>, 4> symlinks;
    const auto get_representative = [&](InodeId inode) {
      if (inode == InodeId{} || execution_.get_type(inode) != FileType::symlink)
        return model.normalize(inode);
      const std::string_view target = model.get_inode(inode).link_target;
      const auto* known = std::ranges::find(symlinks, target, &std::pair<std::string_view, InodeId>::first);
      return known != symlinks.end() ? known->second : symlinks.emplace_back(target, inode).second;
    };
    return execution_
        .observe<InodeId>({entry.directory, Field::name, entry.name}, check, false, get_representative)
        .value_or(InodeId{});
  }

  InodeId look_up(const Entry& entry, Check check) {
    if (entry.has_plain_name()) return execution_.look_up(entry.directory, entry.name, check);
    if (entry.name != "..") return entry.directory;
    const auto get_parent = [](const Links& links) {
      return links.empty() ? InodeId{} : links.front().directory;
    };
    return execution_.observe<Links>({entry.directory, Field::links}, Check::path, false, get_parent)
        .value_or(InodeId{});
  }

  std::optional<InodeId> step(const Entry& entry, bool follow, Check check, Chain chain = {}) {
    const bool is_followed = entry.has_plain_name() && (follow || entry.has_trailing_slash);
    std::optional<InodeId> inode = is_followed ? look_up_followed(entry, check) : look_up(entry, check);
    if (!execution_.require_strictly(*inode != InodeId{}, Status::not_found)) return std::nullopt;
    const InodeModel& model = execution_.get_model().get_inode(*inode);
    if (model.type == FileType::symlink && is_followed) {
      // A walk that leaves a cycle later has the result of one that never repeats it, so that one suffices.
      const std::pair link{entry.directory, model.link_target};
      const bool may_follow =
          ++follow_count_ <= max_symlink_follow_count && std::ranges::count(chain, link) == 0;
      if (!execution_.require_strictly(may_follow, Status::symlink_loop)) return std::nullopt;
      chain.push_back(link);
      if (entry.has_trailing_slash) continuation_.push_back(0);
      if (execution_.is_state_visited(
              {std::to_underlying(entry.directory), get_address(model.link_target), follow_count_},
              continuation_))
        return std::nullopt;
      inode = walk(entry.directory, model.link_target, true, check, std::move(chain));
      if (!inode) return std::nullopt;
      if (entry.has_trailing_slash) continuation_.pop_back();
    }
    if (entry.has_trailing_slash && !require_directory(*inode)) return std::nullopt;
    return inode;
  }

  Execution& execution_;
  std::size_t follow_count_ = 0;
  /// What follows the current step: the address of each path's remainder, or 0 for the test of a trailing
  /// slash.
  absl::InlinedVector<std::uint64_t, 4> continuation_;
};

/// Returns false if an earlier execution has continued from the same result.
bool finish_walk(Execution& execution, InodeId result) {
  execution.record_walk_result(result);
  return !execution.is_state_visited({});
}

}  // namespace

std::optional<Entry> resolve_parent(Execution& execution, const Location& location) {
  PathWalk walk{execution};
  const std::optional<InodeId> base = walk.resolve_base(location);
  execution.begin_ordered_reads();
  const std::optional<Entry> entry = base ? walk.walk_to_parent(*base, location.path) : std::nullopt;
  execution.end_ordered_reads();
  return entry && finish_walk(execution, entry->directory) ? entry : std::nullopt;
}

std::optional<InodeId> resolve_inode(Execution& execution, const Location& location, bool follow) {
  PathWalk walk{execution};
  const std::optional<InodeId> base = walk.resolve_base(location);
  execution.begin_ordered_reads();
  const std::optional<InodeId> inode = base ? walk.walk(*base, location.path, follow, Check::name) : base;
  execution.end_ordered_reads();
  if (!inode || !finish_walk(execution, *inode)) return std::nullopt;
  // A mutation is bound to the inode that it resolved, which can go before it applies. A read by path must
  // not fail for that reason: a name that a rename replaces is never absent.
  const ExecutionInput& input = execution.get_input();
  const bool needs_existence =
      location.path.empty() || (input.status == Status::not_found && !is_read_request(*input.call.request));
  if (needs_existence && !execution.require_strictly(execution.is_existing(*inode), Status::not_found)) {
    return std::nullopt;
  }
  execution.get_trace().subject = *inode;
  return inode;
}

}  // namespace fieldlock::history
