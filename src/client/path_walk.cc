#include "client/path_walk.h"

#include <algorithm>

#include "common/protocol/permissions.h"
#include "common/protocol/xattr_selection.h"
#include "fieldlock/limits.h"

namespace fieldlock::client {
namespace {

/// A server checks the ancestors of a deeper handle.
constexpr std::size_t max_cached_ancestor_count = 256;

Status validate_location(const Location& location) {
  const std::string_view path = location.path;
  if (path.size() >= max_path_bytes) return Status::name_too_long;
  if (path.empty()) return location.base == InodeId{} ? Status::not_found : Status::ok;
  const bool has_start = path.front() == '/' || location.base != InodeId{};
  return has_start && !path.contains('\0') ? Status::ok : Status::invalid_argument;
}

bool is_special_name(std::string_view name) {
  return name == "." || name == ".." || name.size() > max_name_bytes;
}

bool is_parent_goal(WalkGoal goal) { return goal == WalkGoal::parent || goal == WalkGoal::searched_parent; }

bool covers_selection(const InodeValue& value, Groups present_groups, const Selection& selection) {
  const Groups needed = selection.groups & get_applicable_groups(value.attributes.type);
  return needed - present_groups == Groups::none &&
         (!selection.with_xattrs || has_selected_xattrs(value, selection));
}

/// Returns the index of the first character of `path` at or after `index` that is not a slash.
std::size_t skip_slashes(std::string_view path, std::size_t index) {
  while (index < path.size() && path[index] == '/') ++index;
  return index;
}

/// Root passes every search check, so it holds no grants that a chmod of an ancestor would have to revoke.
Groups get_search_groups(const Credentials& credentials) {
  return is_root(credentials) ? Groups::none : Groups::ownership;
}

}  // namespace

PathWalk::PathWalk(const Location& location, const Credentials& credentials, const WalkOptions& options)
    : location_(location),
      credentials_(credentials),
      options_(options),
      uses_cache_(!options.reserves_names) {
  start();
}

void PathWalk::start() {
  state_ = State::walking;
  symlink_count_ = 0;
  answer_.reset();
  is_handle_unchecked_ = false;
  rest_ = location_.path;
  if (const Status status = validate_location(location_); status != Status::ok) return finish(status);
  if (rest_.empty() && is_parent_goal(options_.goal)) return finish(Status::not_found);
  if (rest_.starts_with('/')) return enter_directory(root_inode);
  inode_ = location_.base;
  type_.reset();
  is_searchable_ = false;
  is_handle_unchecked_ = true;
}

std::optional<Status> PathWalk::advance(const GrantCache& cache, ResolvedPrefix* prefix, TimePoint now) {
  cache_ = uses_cache_ && cache.is_lease_valid(now) ? &cache : nullptr;
  if (std::exchange(is_handle_unchecked_, false) && cache_ != nullptr && cache.requires_ancestors())
    check_handle_ancestors();
  // Without an answer, the walk is at its start.
  prefix_ = cache_ != nullptr && state_ == State::walking && !answer_ && !rest_.empty() ? prefix : nullptr;
  if (prefix_ != nullptr) skip_prefix();
  while (state_ == State::walking) take_step();
  if (state_ != State::finished) return std::nullopt;
  return status_;
}

bool PathWalk::is_first_step_cached() {
  parse_next_name();
  // A mutation of the handle, or of a name in it, reads nothing.
  if (options_.goal != WalkGoal::inode && name_.empty()) return false;
  if (options_.goal == WalkGoal::parent && is_plain_last_name()) return false;
  return cache_->find_inode(inode_) != nullptr || cache_->find_name(inode_, name_) != nullptr;
}

bool PathWalk::may_pass(const Attributes& attributes) const {
  return attributes.inode == location_.base ||
         (attributes.ownership &&
          has_access(credentials_, attributes.type, *attributes.ownership, execute_access));
}

void PathWalk::check_handle_ancestors() {
  if (inode_ == root_inode || !is_first_step_cached()) return;
  InodeId inode = inode_;
  for (std::size_t level = 0; level < max_cached_ancestor_count; ++level) {
    const InodeValue* value = cache_->find_inode(inode);
    if (value == nullptr || !value->attributes.link || (inode != inode_ && !value->attributes.ownership)) {
      // The server checks the ancestors above this one, and the next walk finds one more in the cache.
      state_ = State::reading_handle_ancestor;
      handle_ancestor_ = inode;
      read_selection_ = {Groups::ownership | Groups::link};
      is_reading_ancestor_ = true;
      return;
    }
    if (!may_pass(value->attributes)) break;
    if (inode == root_inode || value->attributes.link->link_count > 1) return;
    inode = value->attributes.link->parent;
  }
  bypass_cache();
  cache_ = nullptr;
}

void PathWalk::accept_handle_ancestor(const ReadResult& answer) {
  state_ = State::walking;
  // The server then decides.
  if (!answer.value || !may_pass(answer.value->attributes)) bypass_cache();
}

void PathWalk::skip_prefix() {
  const std::string_view path = prefix_->path;
  // A name must follow, because the last component is resolved by other rules.
  if (prefix_->directory_version != cache_->get_directory_version() || prefix_->base != location_.base ||
      rest_.size() <= path.size() || rest_[path.size()] == '/' || !rest_.starts_with(path) ||
      !is_same_user(prefix_->credentials, credentials_)) {
    return;
  }
  rest_.remove_prefix(path.size());
  enter_directory(prefix_->directory);
  if (!rest_.contains('/')) prefix_ = nullptr;
}

void PathWalk::record_prefix() {
  const std::string_view path =
      std::string_view{location_.path}.substr(0, location_.path.size() - rest_.size());
  // A prefix without a name saves nothing.
  if (skip_slashes(path, 0) == path.size()) return;
  prefix_->directory_version = cache_->get_directory_version();
  prefix_->base = location_.base;
  prefix_->directory = inode_;
  prefix_->path = path;
  prefix_->credentials = credentials_;
}

void PathWalk::parse_next_name() {
  rest_.remove_prefix(skip_slashes(rest_, 0));
  name_ = rest_.substr(0, rest_.find('/'));
  is_last_ = skip_slashes(rest_, name_.size()) == rest_.size();
}

void PathWalk::take_step() {
  if (!rest_.empty() && type_ && *type_ != FileType::directory) return finish(Status::not_directory);
  parse_next_name();
  if (name_.empty()) return options_.goal == WalkGoal::inode ? finish_at_inode() : finish(Status::ok);
  if (is_last_ && prefix_ != nullptr) record_prefix();
  if (is_last_ && is_parent_goal(options_.goal)) return finish_at_parent();
  if (is_special_name(name_)) return take_special_step();
  take_name_step();
}

void PathWalk::take_special_step() {
  prefix_ = nullptr;
  const bool is_dot_dot = name_ == ".." && inode_ != root_inode;
  if (!require_search()) return;
  if (name_.size() > max_name_bytes) return finish(Status::name_too_long);
  if (is_dot_dot) {
    const InodeValue* value = find_value({Groups::link});
    if (value == nullptr) return read_inode({Groups::link}, true);
    enter_directory(value->attributes.link->parent);
  }
  rest_.remove_prefix(name_.size());
}

void PathWalk::take_name_step() {
  const CachedName* cached = cache_ != nullptr ? cache_->find_name(inode_, name_) : nullptr;
  // Removing a directory revokes its groups but not its absent names, so those say nothing about a handle.
  if (cached != nullptr && cached->binding) type_ = FileType::directory;
  if (cached == nullptr || (is_last_ && !check_search())) {
    // The server checks search permission along with the name, so that one call does both.
    return options_.goal == WalkGoal::inode_or_name && is_plain_last_name() ? finish(Status::ok)
                                                                            : read_name();
  }
  if (!require_search()) return;
  if (!cached->binding) return finish(Status::not_found);
  is_answer_outdated_ = true;
  enter_binding(*cached->binding, cached->link_target);
}

void PathWalk::finish_at_inode() {
  const bool needs_value = !type_ || has_any(options_.selection.groups, get_applicable_groups(*type_));
  if (needs_value) {
    value_ = find_value(options_.selection, options_.optional_groups);
    if (value_ == nullptr) return read_inode(options_.selection, false);
    type_ = value_->attributes.type;
    link_target_ = value_->link_target;
  }
  finish(Status::ok);
}

void PathWalk::finish_at_parent() {
  if ((options_.goal == WalkGoal::parent && is_plain_last_name()) || require_search()) finish(Status::ok);
}

void PathWalk::finish(Status status) {
  state_ = State::finished;
  status_ = status;
}

void PathWalk::enter_directory(InodeId directory) {
  inode_ = directory;
  type_ = FileType::directory;
  is_searchable_ = false;
}

void PathWalk::enter_binding(Binding binding, std::string_view link_target) {
  rest_.remove_prefix(name_.size());
  if (binding.type == FileType::symlink && (options_.follow || !rest_.empty())) {
    return follow_symlink(link_target);
  }
  inode_ = binding.inode;
  type_ = binding.type;
  is_searchable_ = false;
  link_target_ = link_target;
}

void PathWalk::follow_symlink(std::string_view link_target) {
  if (++symlink_count_ > max_symlink_follow_count) return finish(Status::symlink_loop);
  prefix_ = nullptr;
  expanded_path_ = std::string{link_target}.append(rest_);
  rest_ = expanded_path_;
  if (rest_.starts_with('/')) enter_directory(root_inode);
}

void PathWalk::read_inode(const Selection& selection, bool is_ancestor) {
  state_ = State::reading_inode;
  read_selection_ = selection;
  is_reading_ancestor_ = is_ancestor;
}

void PathWalk::read_name() {
  const Groups search_groups = get_search_groups(credentials_);
  const InodeValue* directory = cache_ != nullptr ? cache_->find_inode(inode_) : nullptr;
  state_ = State::reading_name;
  read_selection_ = is_last_ ? options_.selection : Selection{search_groups};
  is_reading_ancestor_ = !is_last_;
  const bool has_unusable_name = cache_ != nullptr && !type_ && cache_->find_name(inode_, name_) != nullptr;
  needs_directory_ownership_ = (search_groups != Groups::none || has_unusable_name) &&
                               (directory == nullptr || !directory->attributes.ownership);
}

ReadCall PathWalk::make_read(bool reserves_name) const {
  if (state_ == State::reading_handle_ancestor)
    return {credentials_, Target{handle_ancestor_}, read_selection_};
  if (state_ != State::reading_name) return {credentials_, Target{inode_}, read_selection_};
  reserves_name = reserves_name || options_.reserves_names;
  ReadCall read{credentials_, Target{inode_, std::string{name_}}, read_selection_, needs_directory_ownership_,
                reserves_name};
  if (!is_last_ && !reserves_name) read.further_steps = list_further_steps();
  return read;
}

std::vector<PathStep> PathWalk::list_further_steps() const {
  std::vector<PathStep> steps;
  for (std::size_t index = skip_slashes(rest_, name_.size());
       index < rest_.size() && steps.size() < max_path_step_count;) {
    const std::string_view name = rest_.substr(index, rest_.find('/', index) - index);
    index = skip_slashes(rest_, index + name.size());
    const bool is_last = index == rest_.size();
    if (is_special_name(name) || (is_last && options_.goal != WalkGoal::inode)) break;
    steps.push_back(
        {std::string{name}, is_last ? options_.selection : Selection{get_search_groups(credentials_)}});
  }
  return steps;
}

std::optional<std::string_view> PathWalk::find_name_after(const ReadCall& read) const {
  if (state_ != State::reading_name || is_last_) return std::nullopt;
  std::size_t index = name_.size();
  for (const PathStep& step : read.further_steps) index = skip_slashes(rest_, index) + step.name.size();
  const std::string_view name = rest_.substr(skip_slashes(rest_, index));
  if (name.contains('/') || is_special_name(name)) return std::nullopt;
  return name;
}

void PathWalk::accept_answer(ReadResult& answer, bool is_unreachable) {
  if (state_ == State::reading_handle_ancestor) return accept_handle_ancestor(answer);
  // The inode has moved since the path led to it, or the path has been closed, which the next walk finds.
  if (is_unreachable && inode_ != location_.base) return start();
  accept_value(answer.status, std::move(answer.value));
  // The server has checked search permission before each of these lookups.
  for (PathStepResult& result : answer.further_results) {
    parse_next_name();
    state_ = State::reading_name;
    accept_value(result.status, std::move(result.value));
  }
}

void PathWalk::accept_value(Status status, std::optional<InodeValue>&& value) {
  // An inode that the path led to has been removed since. The path may now name another one.
  if (status == Status::stale && inode_ != location_.base) return start();
  if (status != Status::ok) return finish(status);
  answer_ = std::move(value);
  is_answer_outdated_ = false;
  const Binding binding{answer_->attributes.inode, answer_->attributes.type};
  if (std::exchange(state_, State::walking) == State::reading_inode) {
    type_ = binding.type;
    link_target_ = answer_->link_target;
  } else {
    is_searchable_ = true;
    enter_binding(binding, answer_->link_target);
  }
}

bool PathWalk::require_search() {
  const std::optional<Status> status = check_search();
  if (!status) {
    read_inode({Groups::ownership}, true);
  } else if (*status != Status::ok) {
    finish(*status);
  }
  return status == Status::ok;
}

std::optional<Status> PathWalk::check_search() {
  if (is_searchable_ || (type_ && is_root(credentials_))) return Status::ok;
  const InodeValue* value = find_value({Groups::ownership});
  if (value == nullptr) return std::nullopt;
  type_ = value->attributes.type;
  if (type_ != FileType::directory) return Status::not_directory;
  is_searchable_ = has_access(credentials_, *type_, *value->attributes.ownership, execute_access);
  return is_searchable_ ? Status::ok : Status::access_denied;
}

const InodeValue* PathWalk::find_value(const Selection& selection, Groups optional_groups) {
  if (answer_ && !is_answer_outdated_ && answer_->attributes.inode == inode_ &&
      covers_selection(*answer_, answer_->attributes.get_groups(), selection)) {
    return &*answer_;
  }
  const InodeValue* cached = cache_ != nullptr ? cache_->find_inode(inode_) : nullptr;
  return cached != nullptr && covers_selection(*cached, cached->granted | optional_groups, selection)
             ? cached
             : nullptr;
}

bool PathWalk::is_plain_last_name() const {
  return is_last_ && !has_trailing_slash() && !is_special_name(name_);
}

}  // namespace fieldlock::client
