// unlink and rmdir.

#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

Status plan_removal(MutationPlanner& planner, bool is_directory, InodeId expected_inode = {}) {
  const auto slot = planner.look_up(planner.get_mutation().target);
  if (!slot) return slot.error();
  if (!slot->entry) return Status::not_found;
  if (const Status status = planner.check_removal(*slot, is_directory); status != Status::ok) return status;
  planner.erase_entry(*slot);
  if (const Status status = planner.remove_link(*slot->entry); status != Status::ok) return status;
  return expected_inode == InodeId{} || expected_inode == slot->entry->inode ? Status::ok : Status::lock_lost;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const UnlinkOperation& /*operation*/) {
  return plan_removal(planner, false);
}

Status plan_operation(MutationPlanner& planner, const RmdirOperation& operation) {
  return plan_removal(planner, true, operation.expected_inode);
}

}  // namespace fieldlock
