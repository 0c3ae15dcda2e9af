#include "common/protocol/permissions.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {

Status plan_operation(MutationPlanner& planner, const LinkOperation& operation) {
  const auto slot = operation.should_replace ? planner.look_up_replaced_name() : planner.look_up_new_name();
  // As in Linux, this check follows that of the name, and precedes that of its directory.
  if (operation.is_protected && (slot || slot.error() == Status::access_denied)) {
    const auto [type, ownership] = planner.read_ownership(operation.inode);
    if (type && !may_link_protected(planner.get_credentials(), *type, ownership))
      return Status::not_permitted;
  }
  if (!slot) return slot.error();
  if (slot->entry && slot->entry->inode == operation.inode) return Status::ok;
  Planner& plan = planner.get_planner();
  const ShardId shard = get_home_shard(operation.inode);
  const auto link_id =
      std::to_underlying(make_inode_id({}, plan.get_shard(), plan.get_inputs().get_allocated_number()));
  planner.lock_link(operation.inode, link_id);
  const auto target =
      plan.read(shard, LinkTargetQuery{operation.inode}, LinkTargetQuery::Fact{FileType::file});
  if (!target.type) return Status::stale;
  if (target.type == FileType::directory) return Status::not_permitted;
  if (target.is_full) return Status::too_many_links;
  if (const Status status = slot->entry ? planner.remove_link(*slot->entry) : Status::ok;
      status != Status::ok)
    return status;

  const EntryRow entry{operation.inode, *target.type, link_id};
  if (const Status status = planner.charge_link(*slot, entry); status != Status::ok) return status;
  planner.register_contributor(*slot, entry);
  plan.add_step(shard, AddLinkStep{operation.inode, link_id, slot->target->inode});
  planner.put_entry(*slot, entry);
  return Status::ok;
}

}  // namespace fieldlock
