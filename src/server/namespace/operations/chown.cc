#include "common/protocol/attribute_rules.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {

Status plan_operation(MutationPlanner& planner, const ChownOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  OwnershipGroup ownership = inode->row.ownership;
  const Status status =
      change_owner(planner.get_credentials(), inode->row.type, ownership, operation.uid, operation.gid);
  if (status != Status::ok) return status;
  planner.change_ownership(*inode, ownership);
  planner.get_planner().get_workspace().put_inode(inode->id, inode->row);
  return Status::ok;
}

}  // namespace fieldlock
