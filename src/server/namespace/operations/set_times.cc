#include "common/protocol/attribute_rules.h"
#include "server/namespace/lease_planning.h"

namespace fieldlock {
namespace {

using Kind = TimeUpdate::Kind;

/// `times` has the fields atime_ns, mtime_ns and ctime_ns.
void update_times(auto& times, const SetTimesOperation& operation, std::int64_t time_ns) {
  const auto update = [&](std::int64_t& field, const TimeUpdate& change) {
    if (change.kind != Kind::keep) field = change.kind == Kind::now ? time_ns : change.time_ns;
  };
  update(times.atime_ns, operation.atime);
  update(times.mtime_ns, operation.mtime);
  times.ctime_ns = advance_ctime(times.ctime_ns, time_ns);
}

/// The new mtime supersedes each part's mtime by version, so that it does not depend on the servers' clocks.
void plan_directory_times(MutationPlanner& planner, InodeId directory, const SetTimesOperation& operation) {
  Planner& plan = planner.get_planner();
  auto row = plan.get_workspace().read_existing<DirectoryRow>(make_key(RowKind::directory, directory));
  if (operation.mtime.kind == Kind::keep) {
    plan.lock(LockKey::for_group(directory, Groups::dirstat), LockMode::exclusive);
  } else {
    for (const ShardId shard : planner.stop_fragments(directory)) {
      const auto version = plan.read(shard, MtimeVersionQuery{directory});
      // The list of shards is not validated yet, so it can name one that the row does not.
      if (auto* contributor = row.find_contributor(shard)) contributor->mtime_floor = version;
    }
  }
  update_times(row, operation, plan.get_time_ns());
  // sum_statistics recognizes a touch by these equal times. A server with a faster clock may have set the
  // ctime.
  if (operation.mtime.kind == Kind::now && row.ctime_ns - max_mtime_lead_ns <= row.mtime_ns)
    row.mtime_ns = row.ctime_ns;
  plan.get_workspace().put_directory(directory, row);
}

/// Another client's unpublished writes precede the new mtime, and would replace it.
void lock_mapped_times(MutationPlanner& planner, LocalInode& inode, bool sets_mtime) {
  planner.lock_for_write(inode.id, FileType::file, Groups::size);
  MapState map = read_map_state(inode.row);
  if (!sets_mtime || map.holder == planner.get_mutation().client) return;
  revoke_write_lease(planner, inode.id, map);
  update_map_state(planner.get_planner().get_workspace(), inode.id, inode.row, map);
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const SetTimesOperation& operation) {
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  if (operation.atime.kind == Kind::keep && operation.mtime.kind == Kind::keep) return Status::ok;
  InodeRow& row = inode->row;
  const Status status = check_times_access(planner.get_credentials(), row.type, row.ownership,
                                           operation.atime, operation.mtime);
  if (status != Status::ok) return status;
  if (row.type == FileType::directory) {
    plan_directory_times(planner, inode->id, operation);
    return Status::ok;
  }
  if (uses_extent_map(planner.get_planner().get_workspace().get_namespace(), row)) {
    lock_mapped_times(planner, *inode, operation.mtime.kind != Kind::keep);
  } else {
    planner.lock_for_write(inode->id, row.type, Groups::size);
    if (row.content.has_dead_writer() && operation.mtime.kind != Kind::keep) row.recovery.is_mtime_set = true;
  }
  update_times(row.size, operation, planner.get_planner().get_time_ns());
  planner.get_planner().get_workspace().put_inode(inode->id, row);
  return Status::ok;
}

}  // namespace fieldlock
