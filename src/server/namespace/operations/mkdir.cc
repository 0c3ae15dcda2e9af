#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "server/namespace/mutation_planner.h"
#include "server/namespace/parallel_shards.h"

namespace fieldlock {
namespace {

/// On its parent's shard, a directory needs no transaction to be created, no second read to be looked up, and
/// no message to report its totals. Any answer is correct, so the rows are read without locks.
bool fits_on_parent_shard(Workspace& workspace, InodeId parent) {
  const ShardNamespace& space = workspace.get_namespace();
  const auto is_local = [&](InodeId directory) {
    return directory != root_inode && get_home_shard(directory) == space.shard;
  };
  if (!is_local(parent)) return false;
  const auto part = workspace.read_untracked<PartRow>(make_key(RowKind::part, parent));
  if (!part || part->contribution.direct.subdirectory_count >= space.placement.max_subdirectory_count)
    return false;
  InodeId ancestor = parent;
  for (std::uint32_t level_count = 2; level_count <= space.placement.max_level_count; ++level_count) {
    const auto row = workspace.read_untracked<InodeRow>(make_key(RowKind::inode, ancestor));
    if (!row) return false;
    ancestor = row->link.parent;
    if (!is_local(ancestor)) return true;
  }
  return false;
}

ShardId choose_random_shard(const ClusterMap& cluster_map, ShardId parent_shard, std::uint64_t number) {
  const std::uint64_t hash = XXH3_64bits_withSeed(&number, sizeof(number), std::to_underlying(parent_shard));
  return static_cast<ShardId>(hash % cluster_map.shard_count);
}

/// Uses one shard on each shard loop of each server, starting with the home shard. More shards would only
/// make smaller batches.
Layout make_layout(const ShardNamespace& space, ShardId home, const MkdirOperation& operation) {
  const ClusterMap& cluster_map = space.cluster_map;
  const std::uint32_t fragment_count =
      operation.fragment_count != 0 ? operation.fragment_count : std::bit_ceil(operation.server_count);
  const std::uint32_t server_count = operation.server_count != 0
                                         ? operation.server_count
                                         : std::min(fragment_count, cluster_map.get_active_server_count());
  Layout layout{.min_depth = static_cast<std::uint8_t>(std::countr_zero(fragment_count))};
  layout.fragments.resize(fragment_count);
  for (std::uint32_t distance = 0; distance < server_count; ++distance) {
    const std::vector<ShardId> shards = list_parallel_shards(
        cluster_map, cluster_map.get_shard_after(home, distance), space.shard_loop_count);
    for (std::uint32_t index = distance; index < fragment_count; index += server_count)
      layout.fragments[index] = {{index, layout.min_depth}, shards[index / server_count % shards.size()]};
  }
  return layout;
}

}  // namespace

Status plan_operation(MutationPlanner& planner, const MkdirOperation& operation) {
  Planner& plan = planner.get_planner();
  const auto slot = planner.look_up_new_name();
  if (!slot) return slot.error();
  if (operation.server_count > plan.get_cluster_map().server_count) return Status::invalid_argument;

  const std::uint64_t number = plan.get_inputs().get_allocated_number();
  // A directory with an explicit layout is expected to be hot.
  const bool has_layout = operation.fragment_count != 0 || operation.server_count != 0;
  const ShardId home = !has_layout && fits_on_parent_shard(plan.get_workspace(), slot->target->inode)
                           ? plan.get_shard()
                           : choose_random_shard(plan.get_cluster_map(), plan.get_shard(), number);
  const InodeId directory =
      make_inode_id(home, plan.get_shard(), number, plan.get_workspace().get_namespace().name_hash_version);
  Layout layout = make_layout(plan.get_workspace().get_namespace(), home, operation);

  // These locks make requests that arrive before a participant has applied the commit wait for it.
  plan.lock(LockKey::for_layout(directory), LockMode::exclusive);
  for (const Groups group : {Groups::link, Groups::ownership, Groups::xattr, Groups::dirstat}) {
    plan.lock(LockKey::for_group(directory, group), LockMode::exclusive);
  }
  absl::btree_map<ShardId, ExtendPartStep> parts;
  for (const Fragment& fragment : layout.fragments) parts[fragment.shard].ranges.push_back(fragment.range);
  for (auto& [shard, part] : parts) {
    part.directory = directory;
    plan.lock(LockKey::for_part(directory, shard), LockMode::exclusive);
    plan.add_step(shard, std::move(part));
    planner.inherit_quotas(*slot, directory, shard);
  }
  const OwnershipGroup ownership = planner.make_ownership(*slot, FileType::directory, operation.mode,
                                                          operation.umask, operation.source_tag);
  plan.add_step(home, CreateDirectoryStep{directory, *slot->target, ownership, std::move(layout)});
  planner.put_entry(*slot, {directory, FileType::directory});
  planner.get_result() = {.inode = directory, .type = FileType::directory};
  return Status::ok;
}

}  // namespace fieldlock
