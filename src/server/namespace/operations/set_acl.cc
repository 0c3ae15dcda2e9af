#include "common/protocol/attribute_rules.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {

Status plan_operation(MutationPlanner& planner, const SetAclOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  OwnershipGroup ownership = inode->row.ownership;
  const Status status =
      change_acl(planner.get_credentials(), inode->row.type, ownership, operation.kind, operation.acl);
  // Anybody may remove the default ACL that a non-directory lacks.
  const bool is_applicable = operation.kind == AclKind::access || inode->row.type == FileType::directory;
  if (status != Status::ok || !is_applicable) return status;
  planner.change_ownership(*inode, std::move(ownership));
  planner.get_planner().get_workspace().put_inode(inode->id, inode->row);
  return Status::ok;
}

}  // namespace fieldlock
