// rename. The shard of the old name coordinates. The checks follow the order of Linux.

#include <absl/container/btree_set.h>

#include "common/protocol/permissions.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

/// After this many restarts, a directory move excludes all others, so that its ancestors stop changing.
constexpr std::size_t max_shared_move_restart_count = 3;

/// Returns whether `directory` is `ancestor` or lies beneath it. The chain stays locked against moves.
bool is_within(Planner& plan, InodeId directory, InodeId ancestor) {
  absl::btree_set<InodeId> visited;
  // Unvalidated facts can form a cycle or end early; validation then fails and corrects them.
  while (directory != ancestor && directory != root_inode && directory != InodeId{} &&
         visited.insert(directory).second) {
    directory = plan.read(get_home_shard(directory), ParentQuery{directory},
                          plan.get_inputs().find_parent_guess(directory));
  }
  // In ascending order, each lock is appended to the plan's sorted list.
  for (const InodeId inode : visited) plan.lock(LockKey::for_group(inode, Groups::link), LockMode::shared);
  return directory == ancestor;
}

bool would_form_cycle(Planner& plan, const EntryRow& moved, const NameSlot& destination) {
  if (moved.type != FileType::directory) return false;
  const bool is_starving = plan.get_inputs().get_restart_count() >= max_shared_move_restart_count;
  plan.lock(LockKey::for_directory_move(), is_starving ? LockMode::exclusive : LockMode::shared);
  return is_within(plan, destination.target->inode, moved.inode);
}

Status check_ancestry(Planner& plan, const NameSlot& source, const EntryRow& moved,
                      const NameSlot& destination) {
  if (would_form_cycle(plan, moved, destination)) return Status::invalid_argument;
  const bool replaces_ancestor = destination.entry && destination.entry->type == FileType::directory &&
                                 is_within(plan, source.target->inode, destination.entry->inode);
  return replaces_ancestor ? Status::not_empty : Status::ok;
}

/// A directory that gets another parent must be writable, because its ".." changes.
Status check_parent_change(MutationPlanner& planner, const EntryRow& moved) {
  if (moved.type != FileType::directory || is_root(planner.get_credentials())) return Status::ok;
  const OwnershipGroup ownership = planner.read_ownership(moved.inode).ownership;
  return has_access(planner.get_credentials(), moved.type, ownership, write_access) ? Status::ok
                                                                                    : Status::access_denied;
}

Status check_permissions(MutationPlanner& planner, const NameSlot& source, const EntryRow& moved,
                         const NameSlot& destination) {
  const bool is_directory = moved.type == FileType::directory;
  Status status = planner.check_removal(source, is_directory);
  if (status != Status::ok) return status;
  status = destination.entry ? planner.check_removal(destination, is_directory)
                             : planner.check_insertion(destination);
  if (status != Status::ok || source.target->inode == destination.target->inode) return status;
  return check_parent_change(planner, moved);
}

/// A name can take several times the space of the rest of its file. Even an equally long one can compress far
/// worse.
bool has_space_for_name(MutationPlanner& planner, std::string_view old_name, std::string_view new_name) {
  const ShardState& state = planner.get_planner().get_workspace().get_namespace().state;
  if (state.is_space_critical()) return old_name.contains(new_name);
  return !state.is_out_of_space() || new_name.size() <= old_name.size();
}

void move_link(MutationPlanner& planner, const EntryRow& moved, const NameSlot& destination,
               bool changes_parent) {
  const ShardId shard = get_home_shard(moved.inode);
  if (moved.type == FileType::directory) {
    planner.lock_for_write(moved.inode, moved.type, Groups::link);
    planner.get_planner().add_step(shard, MoveDirectoryStep{moved.inode, *destination.target});
    return;
  }
  planner.lock_link(moved.inode, moved.link_id);
  if (changes_parent) planner.register_contributor(destination, moved);
  planner.get_planner().add_step(shard, MoveLinkStep{moved.inode, moved.link_id, destination.target->inode});
}

Status plan_exchange(MutationPlanner& planner, const RenameOperation& operation, const NameSlot& source,
                     const EntryRow& moved, const NameSlot& destination) {
  if (!destination.entry) return Status::not_found;
  const EntryRow& other = *destination.entry;
  const bool is_directory = moved.type == FileType::directory;
  const bool is_other_directory = other.type == FileType::directory;
  const bool changes_parent = source.target->inode != destination.target->inode;
  if (changes_parent && (would_form_cycle(planner.get_planner(), moved, destination) ||
                         would_form_cycle(planner.get_planner(), other, source))) {
    return Status::invalid_argument;
  }
  if ((operation.must_be_directory && !is_directory) ||
      (operation.must_replace_directory && !is_other_directory))
    return Status::not_directory;
  if (other.inode == moved.inode) return Status::ok;
  Status status = planner.check_removal(source, is_directory);
  if (status == Status::ok) status = planner.check_removal(destination, is_other_directory);
  if (status == Status::ok && changes_parent) status = check_parent_change(planner, moved);
  if (status == Status::ok && changes_parent) status = check_parent_change(planner, other);
  if (status == Status::ok) status = planner.charge_move(source, moved, destination);
  if (status == Status::ok) status = planner.charge_move(destination, other, source);
  if (status != Status::ok) return status;

  move_link(planner, moved, destination, changes_parent);
  move_link(planner, other, source, changes_parent);
  if (!changes_parent) {
    // Both entries stay counted on their old shards, because a gather can see one shard's steps alone.
    planner.erase_entry(source, false);
    planner.erase_entry(destination, false);
  }
  planner.put_entry(source, other, changes_parent);
  planner.put_entry(destination, moved, changes_parent);
  return Status::ok;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const RenameOperation& operation) {
  const auto source = planner.look_up(planner.get_mutation().target);
  if (!source) return source.error();
  if (!source->entry) {
    const auto searched = planner.check_search(operation.destination.inode);
    return searched ? Status::not_found : searched.error();
  }
  const auto destination = planner.look_up(operation.destination);
  if (!destination) return destination.error();
  if (operation.should_exchange)
    return plan_exchange(planner, operation, *source, *source->entry, *destination);
  return plan_rename(planner, operation, *source, *source->entry, *destination);
}

Status plan_rename(MutationPlanner& planner, const RenameOperation& operation, const NameSlot& source,
                   const EntryRow& moved, const NameSlot& destination) {
  if (operation.no_replace && destination.entry) return Status::exists;

  const bool changes_parent = source.target->inode != destination.target->inode;
  Status status =
      changes_parent ? check_ancestry(planner.get_planner(), source, moved, destination) : Status::ok;
  if (status != Status::ok) return status;
  if (operation.must_be_directory && moved.type != FileType::directory) return Status::not_directory;
  const InodeId replaced_inode = destination.entry ? destination.entry->inode : InodeId{};
  const bool has_condition = operation.expected_target != InodeId{};
  if (replaced_inode == moved.inode) return has_condition ? Status::lock_lost : Status::ok;
  status = check_permissions(planner, source, moved, destination);
  if (status == Status::ok && destination.entry) status = planner.remove_link(*destination.entry);
  if (status != Status::ok) return status;
  if (has_condition && replaced_inode != operation.expected_target) return Status::lock_lost;
  if (!destination.entry && !has_space_for_name(planner, source.target->name, destination.target->name))
    return Status::no_space;
  status = planner.charge_move(source, moved, destination);
  if (status != Status::ok) return status;

  move_link(planner, moved, destination, changes_parent);
  planner.erase_entry(source, changes_parent);
  planner.put_entry(destination, moved, changes_parent);
  return Status::ok;
}

}  // namespace fieldlock
