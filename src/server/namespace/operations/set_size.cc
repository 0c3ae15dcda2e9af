#include <algorithm>

#include "common/protocol/permissions.h"
#include "fieldlock/limits.h"
#include "server/namespace/lease_planning.h"

namespace fieldlock {
namespace {

void change_size(MutationPlanner& planner, LocalInode& inode, std::uint64_t size, std::int64_t mtime_ns) {
  planner.change_size(inode, size);
  inode.row.size.mtime_ns = mtime_ns;
  inode.row.size.ctime_ns = advance_ctime(inode.row.size.ctime_ns, planner.get_planner().get_time_ns());
}

/// Discards the bytes from `size` on, of a file in a data directory that is not yet a content store.
void truncate_content_file(Workspace& workspace, LocalInode& inode, std::uint64_t size) {
  InodeRow& row = inode.row;
  ContentState& content = row.content;
  if (size == 0) {
    const std::uint64_t generation = ++content.last_generation;
    remove_generations(workspace, inode.id, content, generation, RemovalCause::superseded);
    content = {.generation = generation, .last_generation = generation};
    row.recovery = {};
  } else if (content.has_dead_writer()) {
    row.recovery.tail_end_offset = row.recovery.limit_length(size);
    row.recovery.is_mtime_set = true;
  }
  row.size.written_size = std::min(row.size.written_size, size);
}

/// Returns whether the file had unpublished writes.
bool recover_writes(MutationPlanner& planner, LocalInode& inode, std::uint64_t length,
                    std::int64_t mtime_ns) {
  InodeRow& row = inode.row;
  if (!row.content.has_dead_writer() || !row.content.is_tail_valid) return false;
  row.size.written_size = std::max(row.size.written_size, row.recovery.limit_length(length));
  change_size(planner, inode, std::max(row.size.size, row.size.written_size),
              row.recovery.is_mtime_set ? row.size.mtime_ns : mtime_ns);
  row.recovery.content_mtime_ns = mtime_ns;
  return true;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const SetSizeOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  const InodeRow& row = inode->row;
  if (const Status status = check_regular_file(row.type); status != Status::ok) return status;
  const Credentials& credentials = planner.get_credentials();
  if (!(operation.is_open_for_writing &&
        is_in_scope(operation.open_file_scope, credentials, row.ownership)) &&
      !has_access(credentials, row.type, row.ownership, write_access)) {
    return Status::access_denied;
  }
  if (operation.size > max_file_size_bytes) return Status::file_too_large;

  Workspace& workspace = planner.get_planner().get_workspace();
  if (uses_extent_map(workspace.get_namespace(), row)) {
    if (operation.recovered_mtime_ns) return Status::not_supported;
    plan_unleased_truncation(planner, *inode, operation.size);
    return Status::ok;
  }
  planner.lock_for_write(inode->id, FileType::file, Groups::size);
  if (operation.recovered_mtime_ns) {
    if (!recover_writes(planner, *inode, operation.size, *operation.recovered_mtime_ns))
      return Status::lock_lost;
  } else {
    planner.clear_privileges(*inode);
    change_size(planner, *inode, operation.size, planner.get_planner().get_time_ns());
    if (row.may_have_contents()) truncate_content_file(workspace, *inode, operation.size);
  }
  workspace.put_inode(inode->id, row);
  return Status::ok;
}

}  // namespace fieldlock
