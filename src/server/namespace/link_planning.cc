// The parts of MutationPlanner that keep inodes and totals consistent with a change of names.

#include "server/namespace/mutation_planner.h"

namespace fieldlock {

void MutationPlanner::lock_link(InodeId inode, std::uint64_t link_id) {
  lock_for_write(inode, FileType::file, Groups::link, LockMode::update);
  planner_.lock(LockKey::for_link(inode, link_id), LockMode::exclusive);
}

void MutationPlanner::change_size(LocalInode& inode, std::uint64_t size) {
  const std::uint64_t old_size = std::exchange(inode.row.size.size, size);
  if (size == old_size) return;
  // A prepared change of a link may be acknowledged already, and `link.parent` is then outdated.
  planner_.lock(LockKey::for_group(inode.id, Groups::link), LockMode::shared);
  if (inode.row.link.link_count == 0) return;
  if (size > old_size) {
    charge_quotas(planner_.get_workspace().read_quotas(inode.row.link.parent), planner_.get_shard(),
                  Usage::make(0, size - old_size));
  }
  add_bytes(planner_.get_workspace(), inode.row.link.parent, inode.id,
            static_cast<std::int64_t>(size) - static_cast<std::int64_t>(old_size));
}

void MutationPlanner::register_contributor(const NameSlot& slot, const EntryRow& entry) {
  const InodeId directory = slot.target->inode;
  const ShardId contributor = get_home_shard(entry.inode);
  const ShardId home = get_home_shard(directory);
  if (entry.type != FileType::file || contributor == slot.shard || contributor == home) return;
  // Both steps are idempotent, so they are worth avoiding only if they add a participant.
  const bool is_home_involved = home == slot.shard || home == planner_.get_shard();
  if ((!is_home_involved || contributor == planner_.get_shard()) &&
      planner_.read(contributor, HasPartQuery{directory}, true)) {
    return;
  }
  planner_.lock(LockKey::for_group(directory, Groups::dirstat), LockMode::update);
  planner_.add_step(home, AddContributorStep{directory, contributor});
  planner_.add_step(contributor, ExtendPartStep{directory});
  inherit_quotas(slot, directory, contributor);
}

Status MutationPlanner::remove_link(const EntryRow& entry) {
  if (entry.type == FileType::directory) return remove_directory(entry.inode);
  const ShardId shard = get_home_shard(entry.inode);
  lock_link(entry.inode, entry.link_id);
  if (planner_.read(shard, LastLinkQuery{entry.inode}, entry.link_id == 0)) {
    lock_for_removal(entry.inode, entry.type);
  } else if (entry.type == FileType::file &&
             (entry.link_id == 0 ||
              planner_.read(shard, OldestLinkQuery{entry.inode, entry.link_id}, false))) {
    // The next link inherits the bytes, so this change commutes with no change of another link.
    planner_.lock(LockKey::for_group(entry.inode, Groups::link), LockMode::exclusive);
  }
  planner_.add_step(shard, RemoveLinkStep{entry.inode, entry.link_id});
  return Status::ok;
}

std::vector<ShardId> MutationPlanner::stop_fragments(InodeId directory) {
  const ShardId home = get_home_shard(directory);
  planner_.lock(LockKey::for_layout(directory), LockMode::shared);
  planner_.lock(LockKey::for_group(directory, Groups::dirstat), LockMode::exclusive);
  std::vector<ShardId> shards = planner_.read(home, ContributorsQuery{directory}, std::vector{home});
  for (const ShardId shard : shards) planner_.lock(LockKey::for_part(directory, shard), LockMode::exclusive);
  return shards;
}

Status MutationPlanner::remove_directory(InodeId directory) {
  const ShardId home = get_home_shard(directory);
  bool has_entries = false;
  for (const ShardId shard : stop_fragments(directory)) {
    const PartRemovalQuery::Fact empty_part;
    auto part = planner_.read(shard, PartRemovalQuery{directory},
                              shard == home ? std::optional{empty_part} : std::nullopt);
    has_entries = has_entries || part.has_entries;
    planner_.add_step(shard, ErasePartStep{directory});
    // The home shard answers the resent requests of a removed directory.
    if (!part.result_sources.empty())
      planner_.add_step(home, AddResultSourcesStep{directory, std::move(part.result_sources)});
  }
  if (has_entries) return Status::not_empty;
  lock_for_removal(directory, FileType::directory);
  planner_.add_step(home, EraseDirectoryStep{directory});
  return Status::ok;
}

}  // namespace fieldlock
