#include "client/mutation_resolver.h"

#include "fieldlock/limits.h"

namespace fieldlock::client {
namespace {

template <class... Alternatives>
bool is_one_of(const Operation& operation) {
  return (std::holds_alternative<Alternatives>(operation) || ...);
}

/// Returns whether a last component stands for a directory instead of an entry: "/", "." or "..".
bool is_directory_reference(std::string_view name) { return name.empty() || name == "." || name == ".."; }

bool is_entry_name(std::string_view name) {
  return !is_directory_reference(name) && name.size() <= max_name_bytes;
}

/// Returns the text after the last slash.
std::string_view get_last_component(std::string_view path) { return path.substr(path.rfind('/') + 1); }

bool is_entry_operation(const Operation& operation) {
  return is_creation(operation) || is_one_of<UnlinkOperation, RmdirOperation>(operation);
}

Status get_directory_reference_error(const Operation& operation, std::string_view name) {
  if (is_one_of<UnlinkOperation>(operation)) return Status::is_directory;
  if (!is_one_of<RmdirOperation>(operation)) return Status::exists;
  if (name.empty()) return Status::busy;
  return name == "." ? Status::invalid_argument : Status::not_empty;
}

}  // namespace

Task<Status> MutationResolver::resolve(const MutationPlan& plan, bool needs_inode, Mutation& mutation,
                                       CallContext& call) {
  const Operation& operation = mutation.operation;
  if (is_entry_operation(operation)) return resolve_name(*plan.location, mutation, call);
  if (is_one_of<LinkOperation>(operation)) return resolve_link(plan, mutation, call);
  if (is_one_of<RenameOperation>(operation)) return resolve_rename(plan, mutation, call);
  if (is_one_of<UnlockOperation>(operation)) return resolve_unlock(plan, mutation, call);
  // At the limit, only the inode tells whether a lock replaces another.
  const bool is_at_lock_limit = is_one_of<LockOperation>(operation) && locks_.is_full();
  return resolve_inode(plan, needs_inode || is_at_lock_limit, mutation, call);
}

std::optional<WalkGoal> MutationResolver::find_single_walk(const MutationPlan& plan,
                                                           const Operation& operation) {
  const std::string_view path = plan.location->path;
  const std::string_view name = get_last_component(path);
  if (!is_entry_name(name) || is_one_of<LinkOperation, LockOperation, UnlockOperation>(operation))
    return std::nullopt;
  const auto* rename = std::get_if<RenameOperation>(&operation);
  if (rename == nullptr) return is_entry_operation(operation) ? WalkGoal::parent : WalkGoal::inode_or_name;
  const std::string_view new_path = plan.other_location->path;
  const std::string_view new_name = get_last_component(new_path);
  const bool is_same_directory =
      plan.location->base == plan.other_location->base &&
      path.substr(0, path.size() - name.size()) == new_path.substr(0, new_path.size() - new_name.size());
  const bool is_valid = is_entry_name(new_name) && !new_name.contains('\0') &&
                        new_path.size() < max_path_bytes && !(rename->should_exchange && rename->no_replace);
  return is_same_directory && is_valid ? std::optional{WalkGoal::parent} : std::nullopt;
}

void MutationResolver::set_target(const MutationPlan& plan, Target target, Mutation& mutation) {
  if (auto* rename = std::get_if<RenameOperation>(&mutation.operation))
    rename->destination = {target.inode, std::string{get_last_component(plan.other_location->path)}};
  mutation.target = std::move(target);
}

auto MutationResolver::find_last_component(const Location& location, WalkGoal goal, CallContext& call)
    -> Task<OrStatus<LastComponent>> {
  PathWalk walk{location, call.credentials, {.goal = goal}};
  const Status status = co_await reader_.finish_walk(walk, call);
  if (status != Status::ok) co_return std::unexpected(status);
  co_return LastComponent{{walk.get_inode(), std::string{walk.get_name()}}, walk.has_trailing_slash()};
}

Task<OrStatus<Binding>> MutationResolver::look_up(const Target& target, CallContext& call) {
  const Location location{target.inode, target.name};
  const OrStatus<Binding> binding = co_await reader_.find_binding(location, false, call);
  if (!binding && binding.error() == Status::stale) co_return std::unexpected(Status::not_found);
  co_return binding;
}

Task<Status> MutationResolver::resolve_name(const Location& location, Mutation& mutation, CallContext& call) {
  OrStatus<LastComponent> last = co_await find_last_component(location, WalkGoal::parent, call);
  if (!last) co_return last.error();
  mutation.target = std::move(last->target);
  const Operation& operation = mutation.operation;
  const std::string& name = mutation.target.name;
  if (is_directory_reference(name)) co_return get_directory_reference_error(operation, name);
  const auto* create = std::get_if<CreateOperation>(&operation);
  const bool is_regular_file =
      create != nullptr ? create->type == FileType::file : is_one_of<PublishOperation>(operation);
  if (last->has_trailing_slash && is_regular_file) co_return Status::is_directory;
  if (name.size() > max_name_bytes) co_return Status::name_too_long;
  if (!last->has_trailing_slash || is_one_of<MkdirOperation, RmdirOperation>(operation)) co_return Status::ok;

  // With a trailing slash, unlink, link and symlink always fail. The entry selects the error.
  const OrStatus<Binding> binding = co_await look_up(mutation.target, call);
  if (!binding) co_return binding.error();
  if (!is_one_of<UnlinkOperation>(operation)) co_return Status::exists;
  co_return binding->type == FileType::directory ? Status::is_directory : Status::not_directory;
}

Task<Status> MutationResolver::resolve_link(const MutationPlan& plan, Mutation& mutation, CallContext& call) {
  const OrStatus<Binding> source = co_await reader_.find_binding(*plan.other_location, false, call);
  if (!source) co_return source.error();
  std::get<LinkOperation>(mutation.operation).inode = source->inode;
  co_return co_await resolve_name(*plan.location, mutation, call);
}

Task<Status> MutationResolver::resolve_rename(const MutationPlan& plan, Mutation& mutation,
                                              CallContext& call) {
  auto& rename = std::get<RenameOperation>(mutation.operation);
  if (rename.should_exchange && rename.no_replace) co_return Status::invalid_argument;
  // The source's search check must precede the steps of the destination, so the server's would be too late.
  const WalkGoal source_goal =
      plan.other_location->path.contains('/') ? WalkGoal::searched_parent : WalkGoal::parent;
  // The second pass runs only if the error of the first one disappeared meanwhile.
  while (true) {
    auto source = co_await find_last_component(*plan.location, source_goal, call);
    if (!source) co_return source.error();
    auto destination = co_await find_last_component(*plan.other_location, WalkGoal::parent, call);
    if (destination && is_entry_name(source->target.name) && is_entry_name(destination->target.name)) {
      mutation.target = std::move(source->target);
      rename.destination = std::move(destination->target);
      rename.must_be_directory =
          source->has_trailing_slash || (destination->has_trailing_slash && !rename.should_exchange);
      rename.must_replace_directory = destination->has_trailing_slash && rename.should_exchange;
      co_return Status::ok;
    }
    const Status status = co_await find_rename_error(plan, rename.no_replace, call);
    if (status != Status::ok) co_return status;
  }
}

// Repeats the walks with the search checks that are normally left to the server, because they take
// precedence over the errors found here.
Task<Status> MutationResolver::find_rename_error(const MutationPlan& plan, bool no_replace,
                                                 CallContext& call) {
  const auto source = co_await find_last_component(*plan.location, WalkGoal::searched_parent, call);
  if (!source) co_return source.error();
  const auto destination =
      co_await find_last_component(*plan.other_location, WalkGoal::searched_parent, call);
  if (!destination) co_return destination.error();
  if (is_directory_reference(source->target.name)) co_return Status::busy;
  if (is_directory_reference(destination->target.name)) co_return no_replace ? Status::exists : Status::busy;
  const OrStatus<Binding> binding = co_await look_up(source->target, call);
  if (!binding) co_return binding.error();
  co_return is_entry_name(destination->target.name) ? Status::ok : Status::name_too_long;
}

Task<Status> MutationResolver::resolve_inode(const MutationPlan& plan, bool needs_inode, Mutation& mutation,
                                             CallContext& call) {
  const bool needs_lookup = needs_inode && !plan.location->path.empty();
  PathWalk walk{*plan.location,
                call.credentials,
                {.goal = needs_lookup ? WalkGoal::inode : WalkGoal::inode_or_name, .follow = plan.follow}};
  const Status status = co_await reader_.finish_walk(walk, call);
  if (status == Status::ok) mutation.target = {walk.get_inode(), std::string{walk.get_name()}};
  co_return status;
}

Task<Status> MutationResolver::resolve_unlock(const MutationPlan& plan, Mutation& mutation,
                                              CallContext& call) {
  const Groups groups = std::get<UnlockOperation>(mutation.operation).groups;
  // The locked inode may have been renamed, replaced or removed, and the path may name another locked one.
  const std::optional<InodeId> locked_inode = locks_.find_inode(*plan.location, groups);
  if (!locked_inode) co_return co_await resolve_inode(plan, true, mutation, call);
  mutation.target = {*locked_inode};
  co_return Status::ok;
}

}  // namespace fieldlock::client
