// One record gives a pending inode of an import all its attributes. A late copy finds it no longer pending.

#include "common/protocol/permissions.h"
#include "server/namespace/mutation_planner.h"

namespace fieldlock {
namespace {

Status change_ownership(const Credentials& credentials, FileType type, const ImportedAttributes& attributes,
                        OwnershipGroup& ownership) {
  // The mode follows the owner, because a chown clears the set-id bits.
  Status status = change_owner(credentials, type, ownership, attributes.uid, attributes.gid);
  if (status != Status::ok || type == FileType::symlink) return status;
  status = change_acl(credentials, type, ownership, AclKind::access, attributes.access_acl);
  if (status == Status::ok)
    status = change_acl(credentials, type, ownership, AclKind::default_acl, attributes.default_acl);
  return status == Status::ok ? change_mode(credentials, type, ownership, attributes.mode) : status;
}

Status add_xattrs(MutationPlanner& planner, LocalInode& inode, const std::vector<Xattr>& xattrs) {
  if (xattrs.empty()) return Status::ok;
  InodeRow& row = inode.row;
  for (const Xattr& xattr : xattrs) {
    const Status status =
        check_xattr_access(planner.get_credentials(), row.type, row.ownership, xattr.name, write_access);
    if (status != Status::ok) return status;
  }
  planner.lock_for_write(inode.id, row.type, Groups::xattr);
  if (row.xattr.xattr_count != 0) return Status::exists;
  Planner& plan = planner.get_planner();
  row.xattr = {static_cast<std::uint32_t>(xattrs.size()),
               advance_ctime(row.xattr.ctime_ns, plan.get_time_ns())};
  plan.get_workspace().put(make_key(RowKind::xattrs, inode.id), xattrs);
  return Status::ok;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const FinishImportOperation& operation) {
  const Credentials& credentials = planner.get_credentials();
  const ImportedAttributes& attributes = operation.attributes;
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  const FileType type = inode->row.type;
  if (!awaits_import(type, inode->row.ownership, credentials.uid, operation.source_tag))
    return Status::exists;
  if (attributes.size != 0) {
    if (inode->row.size.size != 0 || inode->row.may_have_contents()) return Status::exists;
    Workspace& workspace = planner.get_planner().get_workspace();
    if (workspace.get_namespace().has_store) return Status::not_supported;
    if (const Status status = plan_operation(planner, SetSizeOperation{attributes.size});
        status != Status::ok)
      return status;
    // Reads then fail, because no content file has these bytes.
    inode = planner.resolve_inode();
    if (!inode) return inode.error();
    inode->row.size.written_size = attributes.size;
    workspace.put_inode(inode->id, inode->row);
  }
  Status status = plan_operation(planner, SetTimesOperation{{TimeUpdate::Kind::value, attributes.atime_ns},
                                                            {TimeUpdate::Kind::value, attributes.mtime_ns}});
  if (status != Status::ok) return status;

  inode = planner.resolve_inode();
  if (!inode) return inode.error();
  OwnershipGroup ownership = inode->row.ownership;
  OwnershipExtension extension = ownership.copy_extension();
  extension.import_record.reset();
  if (attributes.keeps_record)
    extension.import_record =
        ImportRecord{operation.source_tag, credentials.uid, /*is_pending=*/false, attributes.has_omissions};
  ownership.set_extension(std::move(extension));
  status = change_ownership(credentials, type, attributes, ownership);
  if (status == Status::ok) status = add_xattrs(planner, *inode, attributes.xattrs);
  if (status != Status::ok) return status;
  planner.change_ownership(*inode, std::move(ownership));
  planner.get_planner().get_workspace().put_inode(inode->id, inode->row);
  return Status::ok;
}

}  // namespace fieldlock
