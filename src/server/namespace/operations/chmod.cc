#include "common/protocol/permissions.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {

Status plan_operation(MutationPlanner& planner, const ChmodOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  if (inode->row.type == FileType::symlink) return Status::not_supported;
  const Credentials& credentials = planner.get_credentials();
  OwnershipGroup ownership = inode->row.ownership;
  if (!is_owner_or_root(credentials, ownership)) return Status::not_permitted;

  ownership.mode = operation.mode & permission_bits;
  if (!is_root(credentials) && !is_group_member(credentials, ownership.gid)) {
    ownership.mode &= static_cast<std::uint16_t>(~setgid_bit);
  }
  planner.change_ownership(*inode, ownership);
  planner.get_planner().get_workspace().put_inode(inode->id, inode->row);
  return Status::ok;
}

}  // namespace fieldlock
