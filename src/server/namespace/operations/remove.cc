// unlink and rmdir.

#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

bool is_unchanged(Planner& plan, const EntryRow& entry, const UnlinkCondition& condition) {
  if (entry.inode != condition.inode) return false;
  // The removal of the only link locks the link group too.
  for (const Groups group : {Groups::ownership, Groups::xattr, Groups::size})
    plan.lock(LockKey::for_group(entry.inode, group), LockMode::shared);
  return plan.read(get_home_shard(entry.inode), UnchangedInodeQuery{condition}, true);
}

Status plan_removal(MutationPlanner& planner, bool is_directory, InodeId expected_inode,
                    const std::optional<UnlinkCondition>& condition) {
  const auto slot = planner.look_up(planner.get_mutation().target);
  if (!slot) return slot.error();
  if (!slot->entry) return Status::not_found;
  if (const Status status = planner.check_removal(*slot, is_directory); status != Status::ok) return status;
  if (condition && !is_unchanged(planner.get_planner(), *slot->entry, *condition)) return Status::lock_lost;
  planner.erase_entry(*slot);
  if (const Status status = planner.remove_link(*slot->entry); status != Status::ok) return status;
  return expected_inode == InodeId{} || expected_inode == slot->entry->inode ? Status::ok : Status::lock_lost;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const UnlinkOperation& operation) {
  return plan_removal(planner, false, {}, operation.condition);
}

Status plan_operation(MutationPlanner& planner, const RmdirOperation& operation) {
  return plan_removal(planner, true, operation.expected_inode, std::nullopt);
}

}  // namespace fieldlock
