#include "server/shard/collection/relocator.h"

#include <algorithm>
#include <map>

#include "contents/format/extent_arithmetic.h"
#include "contents/format/pieces.h"
#include "server/namespace/extent_editor.h"
#include "server/shard/collection/collector.h"

namespace fieldlock {
namespace {

constexpr std::size_t page_row_count = 16;
constexpr std::uint64_t min_charged_bytes = std::uint64_t{256} << 10U;
/// A pack is written once it has this many bytes, or at the end of a page.
constexpr std::uint64_t target_pack_bytes = max_block_bytes / 2;

struct Move {
  Extent source;
  Extent target;
};

/// A closed object gains no reference, so each extent that names it is a part of one that did earlier.
void replace_extents(Extents& extents, const Move& move) {
  const ObjectId& source = std::get<PieceSource>(move.source.source).object;
  auto extent = std::ranges::lower_bound(extents, move.source.range.offset, {},
                                         [](const Extent& other) { return other.range.offset; });
  for (; extent != extents.end() && extent->range.get_end() <= move.source.range.get_end(); ++extent) {
    const auto* piece = std::get_if<PieceSource>(&extent->source);
    if (piece != nullptr && piece->object == source) *extent = slice_extent(move.target, extent->range);
  }
}

}  // namespace

Task<> Relocator::run_passes() {
  while (true) {
    if (sparse_objects_.has_work()) {
      do {
        co_await relocate_page();
      } while (sparse_objects_.is_in_pass());
    }
    co_await sleep_for(environment_.context.scheduler, environment_.options.pass_interval);
  }
}

Task<> Relocator::relocate_page() {
  const std::vector<KeyValue> rows = co_await sparse_objects_.read_page(page_row_count);
  if (rows.empty()) co_return;
  // Without a permit the sources would stay, and the copies only take space.
  DeletionPermit permit;
  while ((permit = co_await environment_.request_permit()).epochs.empty())
    co_await sleep_for(environment_.context.scheduler, environment_.options.pass_interval);
  std::vector<LiveExtent> extents;
  std::size_t source_count = 0;
  std::uint64_t byte_count = 0;
  for (const KeyValue& row : rows) {
    std::vector<LiveExtent> source_extents = co_await read_source(parse_work_object(row.key), permit);
    if (!source_extents.empty()) ++source_count;
    for (LiveExtent& extent : source_extents) {
      byte_count += extent.bytes.size();
      extents.push_back(std::move(extent));
    }
    if (!extents.empty() && (byte_count >= target_pack_bytes || &row == &rows.back())) {
      co_await move_extents(std::exchange(extents, {}), std::exchange(source_count, 0));
      byte_count = 0;
    }
  }
}

Task<std::vector<LiveExtent>> Relocator::read_source(ObjectKey object, const DeletionPermit& permit) {
  Scheduler& scheduler = environment_.context.scheduler;
  co_await sleep_until(scheduler, next_read_time_);
  Workspace workspace{environment_.space};
  const auto row = co_await compute_with_rows(workspace, [&](Workspace& rows) -> std::optional<ObjectRow> {
    const std::optional<ObjectRow> current = rows.read<ObjectRow>(make_object_key(object));
    if (!current || current->pending_work != WorkKind::sparse_object) return std::nullopt;
    if (object.id.is_pack() && !environment_.store.is_closed(rows, object)) {
      sparse_objects_.request_pass();
      return std::nullopt;
    }
    if (permit.includes(object.id.epoch)) return current;
    set_pending_work(rows, object, *current, WorkKind::retained_object);
    return std::nullopt;
  });
  workspace.commit();
  if (!row) co_return {};
  next_read_time_ = scheduler.get_time() + (Duration{1s} * std::max(row->size, min_charged_bytes) /
                                            environment_.options.relocation_bytes_per_second);
  auto extents = co_await read_live_extents(environment_, object, *row);
  environment_.context.counters.record(extents ? "collection.relocation_source_read"
                                               : "collection.relocation_failed");
  if (!extents) sparse_objects_.request_pass();
  co_return std::move(extents).value_or(std::vector<LiveExtent>{});
}

Task<> Relocator::move_extents(std::vector<LiveExtent> extents, std::size_t source_count) {
  // The name stays open until the last extent is replaced.
  const ShardStore::OpenPack pack = environment_.store.open_pack();
  std::string bytes;
  std::vector<PackedPiece> pieces;
  std::map<InodeId, std::vector<Move>> moves;
  ObjectRow pack_row;
  for (LiveExtent& live : extents) {
    const FileRange range = live.extent.range;
    moves[live.inode].push_back(
        {std::move(live.extent), make_piece_extents(*pack, bytes.size(), {range}).front()});
    append_piece(bytes, live.inode, range.offset, live.bytes);
    pieces.push_back({live.inode, range});
    pack_row.data_bytes += range.length;
  }
  extents.clear();
  bytes += make_pack_trailer(pieces);
  pack_row.size = bytes.size();
  const std::string name = make_object_name(environment_.space.shard, {.id = *pack});
  if (!co_await environment_.store.get_objects().put_object({name, {share_bytes(std::move(bytes))}})) {
    environment_.context.counters.record("collection.relocation_failed");
    co_return sparse_objects_.request_pass();
  }
  ShardState& state = environment_.space.state;
  Workspace workspace{environment_.space};
  for (const auto& [inode, inode_moves] : moves) {
    co_await state.wait_for_log_space();
    co_await compute_with_rows(workspace, [&](Workspace& rows) {
      // The ranges of the extents stay, and so do the sums of the file's map.
      MapState unchanged_map;
      ExtentEditor editor{rows, inode, unchanged_map};
      editor.declare_object(*pack, pack_row);
      for (const Move& move : inode_moves)
        replace_extents(editor.edit_chunk(get_chunk_index(move.source.range.offset)), move);
      editor.write_changes();
      return true;
    });
    workspace.commit();
  }
  co_await state.wait_for_commit(state.get_latest_index());
  for (; source_count != 0; --source_count)
    environment_.context.counters.record("collection.object_relocated");
}

}  // namespace fieldlock
