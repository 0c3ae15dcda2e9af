// create and symlink. The new inode is placed beside its name, so each is one record on one shard.

#include "common/protocol/permissions.h"
#include "server/namespace/extent_maps.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

/// The name of a nameless file only selects its shard and its directory.
std::expected<NameSlot, Status> look_up_directory(MutationPlanner& planner) {
  auto slot = planner.look_up(planner.get_mutation().target, LockMode::shared);
  const Status status = slot ? planner.check_insertion(*slot) : slot.error();
  if (status != Status::ok) return std::unexpected(status);
  return slot;
}

MapState make_map_state(FileCreation creation, ClientId client) {
  if (creation == FileCreation::unleased) return {};
  return {.generation = 1, .holder = client, .is_linkable = creation == FileCreation::nameless};
}

Status plan_new_inode(MutationPlanner& planner, FileType type, std::uint16_t mode, std::uint16_t umask,
                      std::uint64_t source_tag, const std::string& link_target,
                      FileCreation creation = FileCreation::plain) {
  const auto slot =
      creation == FileCreation::nameless ? look_up_directory(planner) : planner.look_up_new_name();
  if (!slot) return slot.error();
  if (is_device(type) && !is_root(planner.get_credentials())) return Status::not_permitted;
  Planner& plan = planner.get_planner();
  const InodeId inode =
      make_inode_id(plan.get_shard(), plan.get_shard(), plan.get_inputs().get_allocated_number());
  InodeRow row = make_inode(type, slot->target->inode,
                            planner.make_ownership(*slot, type, mode, umask, source_tag), plan.get_time_ns());
  row.link_target = link_target;
  if (type == FileType::symlink) row.size.size = link_target.size();
  if (creation != FileCreation::plain)
    set_map_state(row, make_map_state(creation, planner.get_mutation().client));
  if (creation == FileCreation::nameless) {
    make_nameless(plan.get_workspace(), inode, row);
  } else {
    planner.put_entry(*slot, {inode, type});
  }
  plan.get_workspace().insert_inode(inode, row);
  planner.get_result() = {.inode = inode, .type = type};
  return Status::ok;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const CreateOperation& operation) {
  const bool has_store = planner.get_planner().get_workspace().get_namespace().has_store;
  if (!has_store && operation.file_creation != FileCreation::plain) return Status::not_supported;
  return plan_new_inode(planner, operation.type, operation.mode, operation.umask, operation.source_tag,
                        is_device(operation.type) ? std::to_string(operation.device_number) : std::string{},
                        operation.file_creation);
}

Status plan_operation(MutationPlanner& planner, const SymlinkOperation& operation) {
  return plan_new_inode(planner, FileType::symlink, 0777, /*umask=*/0, operation.source_tag,
                        operation.link_target);
}

}  // namespace fieldlock
