// create and symlink. The new inode is placed beside its name, so each is one record on one shard.

#include "common/protocol/permissions.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

Status plan_new_inode(MutationPlanner& planner, FileType type, std::uint16_t mode,
                      const std::string& link_target, WriterId writer = {}) {
  const auto slot = planner.look_up_new_name();
  if (!slot) return slot.error();
  if (is_device(type) && !is_root(planner.get_credentials())) return Status::not_permitted;
  Planner& plan = planner.get_planner();
  const InodeId inode =
      make_inode_id(plan.get_shard(), plan.get_shard(), plan.get_inputs().get_allocated_number());
  InodeRow row =
      make_inode(type, slot->target->inode, planner.make_ownership(*slot, type, mode), plan.get_time_ns());
  row.link_target = link_target;
  if (type == FileType::symlink) row.size.size = link_target.size();
  row.content.writer = writer;
  row.content.is_tail_valid = writer != WriterId{};
  plan.get_workspace().insert(make_key(RowKind::inode, inode), row);
  planner.put_entry(*slot, {inode, type});
  planner.get_result() = {.inode = inode, .type = type};
  return Status::ok;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const CreateOperation& operation) {
  return plan_new_inode(planner, operation.type, operation.mode,
                        is_device(operation.type) ? std::to_string(operation.device_number) : std::string{},
                        operation.writer);
}

Status plan_operation(MutationPlanner& planner, const SymlinkOperation& operation) {
  return plan_new_inode(planner, FileType::symlink, 0777, operation.link_target);
}

}  // namespace fieldlock
