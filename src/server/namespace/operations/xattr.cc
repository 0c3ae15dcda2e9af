// set_xattr and remove_xattr.

#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

/// Removes the xattr if `value` is null.
Status plan_xattr_change(MutationPlanner& planner, const std::string& name, const std::string* value,
                         XattrCondition condition) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  InodeRow& row = inode->row;
  const Status status =
      check_xattr_access(planner.get_credentials(), row.type, row.ownership, name, write_access);
  if (status != Status::ok) return status;

  planner.lock_for_write(inode->id, row.type, Groups::xattr);
  Workspace& workspace = planner.get_planner().get_workspace();
  std::vector<Xattr> xattrs = workspace.read_xattrs(inode->id, row);
  if (const Status change_status = change_xattr(xattrs, name, value, condition); change_status != Status::ok)
    return change_status;

  row.xattr = {static_cast<std::uint32_t>(xattrs.size()),
               advance_ctime(row.xattr.ctime_ns, planner.get_planner().get_time_ns())};
  workspace.put_inode(inode->id, row);
  if (xattrs.empty()) {
    workspace.erase(make_key(RowKind::xattrs, inode->id));
  } else {
    workspace.put(make_key(RowKind::xattrs, inode->id), xattrs);
  }
  return Status::ok;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const SetXattrOperation& operation) {
  return plan_xattr_change(planner, operation.xattr.name, &operation.xattr.value, operation.condition);
}

Status plan_operation(MutationPlanner& planner, const RemoveXattrOperation& operation) {
  return plan_xattr_change(planner, operation.name, nullptr, XattrCondition::replace);
}

}  // namespace fieldlock
