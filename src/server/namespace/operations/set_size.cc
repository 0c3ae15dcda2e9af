#include <algorithm>

#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {

Status plan_operation(MutationPlanner& planner, const SetSizeOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  InodeRow& row = inode->row;
  if (row.type != FileType::file)
    return row.type == FileType::directory ? Status::is_directory : Status::invalid_argument;
  const Credentials& credentials = planner.get_credentials();
  const bool is_in_scope =
      operation.open_file_scope == OpenFileScope::all_files || row.ownership.uid == credentials.uid ||
      (operation.open_file_scope == OpenFileScope::non_root_files && row.ownership.uid != 0);
  if (!(operation.is_open_for_writing && is_in_scope) &&
      !has_access(credentials, row.type, row.ownership, write_access)) {
    return Status::access_denied;
  }
  if (operation.size > max_file_size_bytes) return Status::file_too_large;

  OwnershipGroup ownership = row.ownership;
  if (!is_root(credentials)) ownership.mode = clear_privilege_bits(credentials, ownership);
  if (ownership != row.ownership) planner.change_ownership(*inode, ownership);

  planner.lock_for_write(inode->id, row.type, Groups::size);
  Planner& plan = planner.get_planner();
  add_bytes(plan.get_workspace(), row.link.parent,
            static_cast<std::int64_t>(operation.size) - static_cast<std::int64_t>(row.size.size));
  row.size = {operation.size, plan.get_time_ns(), row.size.atime_ns,
              advance_ctime(row.size.ctime_ns, plan.get_time_ns()),
              operation.is_written ? operation.size : std::min(operation.size, row.size.written_size)};
  plan.get_workspace().put_inode(inode->id, row);
  return Status::ok;
}

}  // namespace fieldlock
