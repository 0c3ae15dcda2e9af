#include "common/protocol/permissions.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {

Status plan_operation(MutationPlanner& planner, const ChownOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  const Credentials& credentials = planner.get_credentials();
  const OwnershipGroup& old_ownership = inode->row.ownership;
  OwnershipGroup ownership{operation.uid.value_or(old_ownership.uid),
                           operation.gid.value_or(old_ownership.gid), old_ownership.mode};
  if (inode->row.type != FileType::directory)
    ownership.mode = clear_privilege_bits(credentials, old_ownership);

  if (!is_root(credentials)) {
    const bool needs_owner = operation.uid || operation.gid || ownership.mode != old_ownership.mode;
    if ((needs_owner && credentials.uid != old_ownership.uid) || ownership.uid != old_ownership.uid ||
        (ownership.gid != old_ownership.gid && !is_group_member(credentials, ownership.gid))) {
      return Status::not_permitted;
    }
  }
  planner.change_ownership(*inode, ownership);
  planner.get_planner().get_workspace().put_inode(inode->id, inode->row);
  return Status::ok;
}

}  // namespace fieldlock
