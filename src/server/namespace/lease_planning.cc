#include "server/namespace/lease_planning.h"

#include <algorithm>

#include "common/protocol/permissions.h"
#include "contents/format/extent_arithmetic.h"
#include "contents/format/pieces.h"
#include "fieldlock/limits.h"
#include "server/namespace/extent_editor.h"

namespace fieldlock {
namespace {

/// A publication sets the ctime to the time of the last write, as the writer has already reported it, unless
/// that is further in the past than this.
constexpr std::int64_t max_ctime_lag_ns = 2'000'000'000;

/// Covers the delay of a publication, and the difference between two clocks.
constexpr std::int64_t max_mtime_distance_ns = 60'000'000'000;

bool holds_lease(const MapState& map, ClientId client, std::uint64_t generation) {
  return map.holder == client && map.generation == generation;
}

void end_lease(MapState& map) {
  map.holder = {};
  map.acquisition_sequence = 0;
}

std::uint64_t get_end(const std::vector<FileRange>& ranges) {
  std::uint64_t end = 0;
  for (const FileRange& range : ranges) end = std::max(end, range.get_end());
  return end;
}

std::uint64_t get_pieces_end(const Publication& publication) {
  std::uint64_t end = get_end(publication.payload_pieces);
  for (const PublishedBlock& block : publication.blocks) end = std::max(end, get_end(block.pieces));
  return end;
}

ObjectRow describe_block(const PublishedBlock& block) {
  const std::uint64_t begin = std::ranges::min(block.pieces).offset;
  ObjectRow row{.size = get_encoded_size(block.pieces), .file_range = {begin, get_end(block.pieces) - begin}};
  for (const FileRange& piece : block.pieces) row.data_bytes += piece.length;
  return row;
}

void lock_size(MutationPlanner& planner, InodeId inode) {
  planner.lock_for_write(inode, FileType::file, Groups::size);
}

void store_inode(MutationPlanner& planner, LocalInode& inode, const MapState& map) {
  Workspace& workspace = planner.get_planner().get_workspace();
  update_map_state(workspace, inode.id, inode.row, map);
  workspace.put_inode(inode.id, inode.row);
}

void set_mtime(MutationPlanner& planner, InodeRow::Size& size, std::int64_t mtime_ns) {
  const std::int64_t time_ns = planner.get_planner().get_time_ns();
  size.mtime_ns = mtime_ns;
  size.ctime_ns = advance_ctime(size.ctime_ns, std::clamp(mtime_ns, time_ns - max_ctime_lag_ns, time_ns));
}

/// As with utimensat, only the owner may choose an mtime.
std::int64_t select_mtime(MutationPlanner& planner, const OwnershipGroup& ownership, std::int64_t mtime_ns) {
  const std::int64_t time_ns = planner.get_planner().get_time_ns();
  const bool is_recent =
      mtime_ns >= time_ns - max_mtime_distance_ns && mtime_ns <= time_ns + max_mtime_distance_ns;
  return is_recent || is_owner_or_root(planner.get_credentials(), ownership) ? mtime_ns : time_ns;
}

void resize_file(MutationPlanner& planner, LocalInode& inode, MapState& map, std::uint64_t size) {
  truncate_extents(planner.get_planner().get_workspace(), inode.id, map, size);
  planner.change_size(inode, size);
}

void write_payload(ExtentEditor& editor, const Publication& publication, const StagedPublication& staged) {
  if (is_payload_inline(publication)) {
    // Each of these pieces is one unit.
    std::size_t position = 0;
    for (const FileRange& piece : publication.payload_pieces) {
      editor.write_extent({piece, InlineSource{publication.payload.substr(position, piece.length)}});
      position += get_encoded_size(piece);
    }
    return;
  }
  editor.declare_object(staged.pack, staged.pack_row);
  for (const Extent& extent :
       make_piece_extents(staged.pack, staged.payload_offset, publication.payload_pieces))
    editor.write_extent(extent);
}

/// The server derives every extent from the list of pieces, so none can reach beyond its own bytes.
Status write_ranges(MutationPlanner& planner, LocalInode& inode, MapState& map,
                    const Publication& publication, const StagedPublication& staged) {
  ExtentEditor editor{planner.get_planner().get_workspace(), inode.id, map};
  for (const FileRange& hole : publication.holes) editor.punch_hole(hole);
  for (const PublishedBlock& block : publication.blocks) {
    const ObjectId object{staged.epoch, publication.generation, publication.number, block.index};
    editor.declare_object(object, describe_block(block));
    for (const Extent& extent : make_piece_extents(object, 0, block.pieces)) editor.write_extent(extent);
  }
  write_payload(editor, publication, staged);
  if (editor.get_max_extent_count() > max_chunk_extent_count) return Status::file_too_large;
  editor.write_changes();
  planner.change_size(inode, std::max(inode.row.size.size, get_pieces_end(publication)));
  return Status::ok;
}

Status plan_step(MutationPlanner& planner, LocalInode& inode, MapState& map,
                 const ContentOperation& operation, const AcquireLease& step) {
  const Mutation& mutation = planner.get_mutation();
  const OwnershipGroup& ownership = inode.row.ownership;
  if (!(step.is_open && is_in_scope(operation.open_file_scope, mutation.credentials, ownership)) &&
      !has_access(mutation.credentials, FileType::file, ownership, write_access))
    return Status::access_denied;
  if (map.holder == mutation.client) {
    // A delayed attempt must not end the lease that a later one has acquired.
    if (mutation.sequence < map.acquisition_sequence) return Status::lock_lost;
    end_lease(map);
  }
  revoke_write_lease(planner, inode.id, map);
  map.holder = mutation.client;
  map.acquisition_sequence = mutation.sequence;
  planner.get_result().token = FencingToken{++map.generation};
  store_inode(planner, inode, map);
  return Status::ok;
}

Status plan_step(MutationPlanner& planner, LocalInode& inode, MapState& map,
                 const ContentOperation& /*operation*/, const Publication& publication) {
  switch (classify_publication(map, planner.get_mutation().client, publication)) {
    case PublicationState::applicable:
      break;
    case PublicationState::committed:
      // A later generation may have truncated the file, so its version is not that of this publication.
      planner.get_result().token = FencingToken{map.generation == publication.generation ? map.version : 0};
      planner.make_unconditional();
      return Status::ok;
    case PublicationState::lease_lost:
      return Status::lock_lost;
    case PublicationState::out_of_order:
      return Status::invalid_argument;
    case PublicationState::awaits_trim:
      return Status::retry;
  }
  const StagedPublication* staged = planner.get_staged_publication();
  if (staged == nullptr) return Status::retry;
  if (staged->status != Status::ok) return staged->status;
  lock_size(planner, inode.id);
  if (publication.new_size) resize_file(planner, inode, map, *publication.new_size);
  if (publication.has_ranges()) {
    if (const Status status = write_ranges(planner, inode, map, publication, *staged); status != Status::ok)
      return status;
  }
  const bool is_change = publication.new_size || publication.has_ranges();
  if (is_change) ++map.version;
  if (publication.mtime_ns)
    set_mtime(planner, inode.row.size, select_mtime(planner, inode.row.ownership, *publication.mtime_ns));
  // The owner may have set the bits after these writes, as `install` does.
  if (publication.clears_privileges ||
      (is_change && planner.get_credentials().uid != inode.row.ownership.uid))
    planner.clear_privileges(inode);
  map.published_generation = publication.generation;
  map.publication_number = publication.number;
  if (publication.should_release) end_lease(map);
  planner.get_result().token = FencingToken{map.version};
  store_inode(planner, inode, map);
  return Status::ok;
}

Status plan_step(MutationPlanner& planner, LocalInode& inode, MapState& map,
                 const ContentOperation& /*operation*/, const ReleaseLease& step) {
  planner.make_unconditional();
  if (map.published_generation == step.generation)
    planner.get_result().token = FencingToken{map.publication_number};
  if (!holds_lease(map, planner.get_mutation().client, step.generation)) return Status::ok;
  lock_size(planner, inode.id);
  end_lease(map);
  store_inode(planner, inode, map);
  return Status::ok;
}

Status plan_step(MutationPlanner& planner, LocalInode& inode, MapState& /*map*/,
                 const ContentOperation& /*operation*/, const RecordAccess& step) {
  InodeRow& row = inode.row;
  if (!has_access(planner.get_credentials(), row.type, row.ownership, read_access) &&
      !has_access(planner.get_credentials(), row.type, row.ownership, execute_access))
    return Status::access_denied;
  planner.make_unconditional();
  Planner& plan = planner.get_planner();
  const bool is_outdated = row.size.atime_ns < plan.get_time_ns() - atime_granularity_ns &&
                           (step.ctime_ns == 0 || step.ctime_ns == row.size.ctime_ns);
  // A write would break another client's explicit lock, which a read must not do.
  if (!is_outdated || row.has_explicit_locks) return Status::ok;
  lock_size(planner, inode.id);
  row.size.atime_ns = plan.get_time_ns();
  plan.get_workspace().put_inode(inode.id, row);
  return Status::ok;
}

}  // namespace

PublicationState classify_publication(const MapState& map, ClientId client, const Publication& publication) {
  if (publication.generation == map.published_generation && publication.number <= map.publication_number)
    return PublicationState::committed;
  if (!holds_lease(map, client, publication.generation)) return PublicationState::lease_lost;
  if (publication.number != map.get_next_publication_number()) return PublicationState::out_of_order;
  const bool awaits_trim =
      map.first_trimmed_chunk && get_pieces_end(publication) > *map.first_trimmed_chunk * chunk_bytes;
  return awaits_trim ? PublicationState::awaits_trim : PublicationState::applicable;
}

bool is_payload_inline(const Publication& publication) {
  return get_end(publication.payload_pieces) <= max_inline_bytes;
}

void revoke_write_lease(MutationPlanner& planner, InodeId inode, MapState& map) {
  lock_size(planner, inode);
  if (map.holder == ClientId{}) return;
  Planner& plan = planner.get_planner();
  if (!plan.get_workspace().get_namespace().is_lease_recall_expired(inode, map.generation))
    plan.lock(LockKey::for_group(inode, Groups::size), LockMode::exclusive, LockIntent::recall_writer);
  end_lease(map);
}

void plan_unleased_truncation(MutationPlanner& planner, LocalInode& inode, std::uint64_t size) {
  MapState map = read_map_state(inode.row);
  revoke_write_lease(planner, inode.id, map);
  ++map.generation;
  if (size != inode.row.size.size) ++map.version;
  resize_file(planner, inode, map, size);
  set_mtime(planner, inode.row.size, planner.get_planner().get_time_ns());
  planner.clear_privileges(inode);
  store_inode(planner, inode, map);
}

void end_refused_lease(MutationPlanner& planner, const Publication& publication) {
  const Mutation& mutation = planner.get_mutation();
  std::optional<InodeRow> row = planner.get_planner().get_workspace().read_inode(mutation.target.inode);
  if (!row) return;
  MapState map = get_map_state(*row);
  if (!holds_lease(map, mutation.client, publication.generation)) return;
  LocalInode inode{mutation.target.inode, std::move(*row)};
  lock_size(planner, inode.id);
  end_lease(map);
  store_inode(planner, inode, map);
}

Status plan_operation(MutationPlanner& planner, const ContentOperation& operation) {
  if (!planner.get_planner().get_workspace().get_namespace().has_store) return Status::not_supported;
  auto inode = planner.resolve_inode();
  if (!inode) return inode.error();
  if (const Status status = check_regular_file(inode->row.type); status != Status::ok) return status;
  MapState map = read_map_state(inode->row);
  return std::visit([&](const auto& step) { return plan_step(planner, *inode, map, operation, step); },
                    operation.step);
}

}  // namespace fieldlock
