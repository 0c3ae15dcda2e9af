// One record gives a new file its name, attributes and bytes. Only the removal of a replaced file whose inode
// is on another shard makes it a transaction.

#include <sys/stat.h>

#include "common/protocol/permissions.h"
#include "server/namespace/extent_editor.h"
#include "server/namespace/lease_planning.h"

namespace fieldlock {
namespace {

/// The creator may set xattrs whatever the mode, as through the descriptor of a create.
Status add_xattrs(MutationPlanner& planner, LocalInode& inode, const std::vector<Xattr>& requested_xattrs) {
  if (requested_xattrs.empty()) return Status::ok;
  const Credentials& credentials = planner.get_credentials();
  const OwnershipGroup writable{credentials.uid, credentials.gid, S_IWUSR};
  std::vector<Xattr> xattrs;
  for (const Xattr& xattr : requested_xattrs) {
    Status status = check_xattr_access(credentials, FileType::file, writable, xattr.name, write_access);
    if (status == Status::ok) status = change_xattr(xattrs, xattr.name, &xattr.value, XattrCondition::any);
    if (status != Status::ok) return status;
  }
  inode.row.xattr.xattr_count = static_cast<std::uint32_t>(xattrs.size());
  planner.get_planner().get_workspace().insert(make_key(RowKind::xattrs, inode.id), xattrs);
  return Status::ok;
}

Status set_owner(const Credentials& credentials, const PublishOperation& operation,
                 OwnershipGroup& ownership) {
  if (!operation.uid && !operation.gid) return Status::ok;
  // A chown clears the set-id bits.
  const std::uint32_t mode = ownership.mode | (operation.mode & (setuid_bit | setgid_bit));
  const Status status = change_owner(credentials, FileType::file, ownership, operation.uid, operation.gid);
  return status == Status::ok ? change_mode(credentials, FileType::file, ownership, mode) : status;
}

void write_contents(Workspace& workspace, LocalInode& inode, const PublishOperation& operation,
                    const StagedPublication* staged) {
  MapState map{.generation = 1, .version = 1};
  const FileRange range{0, operation.bytes.size()};
  ExtentEditor editor{workspace, inode.id, map};
  if (staged == nullptr) {
    editor.write_extent({range, InlineSource{operation.bytes}});
  } else {
    editor.declare_object(staged->pack, staged->pack_row);
    editor.write_extent({range, PieceSource{staged->pack, staged->payload_offset}});
  }
  editor.write_changes();
  set_map_state(inode.row, map);
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const PublishOperation& operation) {
  Planner& plan = planner.get_planner();
  Workspace& workspace = plan.get_workspace();
  const auto slot = operation.no_replace ? planner.look_up_new_name() : planner.look_up_replaced_name();
  if (!slot) return slot.error();
  if (!workspace.get_namespace().has_store && !operation.bytes.empty()) return Status::not_supported;
  const StagedPublication* staged = planner.get_staged_publication();
  check((staged != nullptr) == (operation.bytes.size() > max_inline_bytes),
        "the bytes of a publish are staged unless they are inline");
  if (staged != nullptr && staged->status != Status::ok) return staged->status;

  LocalInode inode{staged != nullptr ? staged->new_inode
                                     : make_inode_id(plan.get_shard(), plan.get_shard(),
                                                     plan.get_inputs().get_allocated_number()),
                   make_inode(FileType::file, slot->target->inode,
                              planner.make_ownership(*slot, FileType::file, operation.mode, /*umask=*/0,
                                                     operation.source_tag),
                              plan.get_time_ns())};
  Status status = set_owner(planner.get_credentials(), operation, inode.row.ownership);
  if (status == Status::ok) status = add_xattrs(planner, inode, operation.xattrs);
  if (status == Status::ok && slot->entry) status = planner.remove_link(*slot->entry);
  if (status != Status::ok) return status;
  if (!operation.bytes.empty()) write_contents(workspace, inode, operation, staged);
  planner.change_size(inode, operation.size);
  if (operation.mtime_ns) inode.row.size.mtime_ns = *operation.mtime_ns;
  planner.put_entry(*slot, {inode.id, FileType::file});
  workspace.insert_inode(inode.id, inode.row);
  planner.get_result() = {.inode = inode.id};
  return Status::ok;
}

}  // namespace fieldlock
