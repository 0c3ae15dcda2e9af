#include "server/shard/contents/map_reader.h"

#include <algorithm>

#include "common/protocol/permissions.h"
#include "contents/format/extent_arithmetic.h"
#include "contents/format/pieces.h"
#include "fieldlock/limits.h"
#include "server/namespace/extent_maps.h"

namespace fieldlock {
namespace {

constexpr std::uint64_t max_page_chunk_count = 64;
/// Each signature takes microseconds, and hundreds of bytes.
constexpr std::size_t max_page_extent_count = 256;
/// A signature for an exact range makes its holder fetch all of it.
constexpr std::uint64_t max_signed_range_bytes = std::uint64_t{1} << 20U;
constexpr std::size_t max_fetched_unit_count = 16;

bool has_dead_bytes(const Extent& extent) {
  const auto* piece = std::get_if<PieceSource>(&extent.source);
  return piece != nullptr && (piece->head_bytes != 0 || piece->tail_bytes != 0);
}

bool is_damaged(const MappedExtent& mapped) {
  const auto* source = std::get_if<UnreadableSource>(&mapped.extent.source);
  return source != nullptr && source->is_damaged;
}

std::uint64_t round_up(std::uint64_t offset, std::uint64_t step) { return (offset + step - 1) / step * step; }

void end_page_at(MapPage& page, std::uint64_t end) {
  page.range.length = std::min(page.range.length, end - page.range.offset);
}

/// Keeps the first `count` extents.
void shorten_page(MapPage& page, std::size_t count) {
  if (page.extents.size() <= count) return;
  end_page_at(page, page.extents[count].extent.range.offset);
  page.extents.resize(count);
}

/// Appends the extents of a chunk that overlap the page, and those of the base between them.
void append_chunk(MapPage& page, const MapState& map, std::uint64_t index, const Extents& extents) {
  const FileRange range = intersect_ranges(get_chunk_range(index), page.range);
  std::uint64_t offset = range.offset;
  const auto append_base = [&](std::uint64_t end) {
    end = std::min({end, range.get_end(), map.base_size});
    if (offset < end) page.extents.push_back({{{offset, end - offset}, BaseSource{map.base_generation}}});
  };
  for (const Extent& extent : extents) {
    if (intersect_ranges(extent.range, range).length == 0) continue;
    append_base(extent.range.offset);
    if (!std::holds_alternative<HoleSource>(extent.source)) page.extents.push_back({extent});
    offset = extent.range.get_end();
  }
  append_base(range.get_end());
}

/// Divides the pieces for which `needs_exact_range` holds into ranges that are worth one GET each. With
/// `isolates_dead_bytes`, a unit that has dead bytes becomes an extent of its own.
void divide_extents(MapPage& page, const auto& needs_exact_range, bool isolates_dead_bytes) {
  for (MappedExtent& mapped : std::exchange(page.extents, {})) {
    const Extent& extent = mapped.extent;
    const auto* piece = std::get_if<PieceSource>(&extent.source);
    if (piece == nullptr || !needs_exact_range(*piece)) {
      page.extents.push_back(std::move(mapped));
      continue;
    }
    const std::uint64_t last_unit = (extent.range.get_end() - 1) / unit_bytes * unit_bytes;
    for (std::uint64_t offset = extent.range.offset; offset < extent.range.get_end();) {
      std::uint64_t end = std::min(extent.range.get_end(), round_up(offset + 1, max_signed_range_bytes));
      if (isolates_dead_bytes && piece->head_bytes != 0 && offset == extent.range.offset)
        end = std::min(end, round_up(offset + 1, unit_bytes));
      if (isolates_dead_bytes && piece->tail_bytes != 0 && offset < last_unit) end = std::min(end, last_unit);
      const FileRange range{offset, end - offset};
      if (intersect_ranges(range, page.range).length != 0)
        page.extents.push_back({slice_extent(extent, range)});
      offset = end;
    }
  }
  shorten_page(page, max_page_extent_count);
}

}  // namespace

auto MapReader::read_snapshot(Workspace& rows, const FileCall& call, const MapRead& read)
    -> std::expected<Snapshot, Status> {
  const std::optional<InodeRow> row = rows.read_inode(read.inode);
  if (!row) return std::unexpected(Status::stale);
  if (const Status status = check_regular_file(row->type); status != Status::ok)
    return std::unexpected(status);
  const MapState map = read_map_state(*row);
  // A holder needs the map to complete pages and to compact, but may have opened the file only for writing.
  const bool is_open = read.is_open && is_in_scope(call.open_file_scope, call.credentials, row->ownership);
  const bool is_trusted = is_in_scope(call.trusted_scope, call.credentials, row->ownership);
  const bool is_holder = map.holder == call.client && (is_trusted || !read.should_sign);
  const bool may_read = is_open || has_access(call.credentials, row->type, row->ownership, read_access);
  if (!may_read && !is_holder) return std::unexpected(Status::access_denied);

  const std::uint64_t offset = std::min(read.range.offset, max_file_size_bytes);
  const FileRange range{offset, std::clamp<std::uint64_t>(read.range.length, 1, max_file_size_bytes)};
  Snapshot snapshot{
      {*row->select(read.inode, Groups::size).size, intersect_ranges(range, {0, row->size.size})},
      is_trusted};
  MapPage& page = snapshot.page;
  const FileRange mapped = intersect_ranges(page.range, {0, std::max(map.extent_end, map.base_size)});
  const std::uint64_t first = get_chunk_index(mapped.offset);
  for (std::uint64_t index = first; mapped.length != 0 && index * chunk_bytes < mapped.get_end(); ++index) {
    if (index - first == max_page_chunk_count || page.extents.size() >= max_page_extent_count) {
      end_page_at(page, index * chunk_bytes);
      snapshot.has_more_holes = page.extents.empty() && index * chunk_bytes >= map.base_size;
      break;
    }
    // A chunk beyond the extents may await its trim.
    const auto chunk = index * chunk_bytes < map.extent_end
                           ? rows.read<ChunkRow>(make_chunk_key(read.inode, index))
                           : std::nullopt;
    append_chunk(page, map, index, chunk ? chunk->extents : Extents{});
  }
  shorten_page(page, max_page_extent_count);
  for (MappedExtent& extent : page.extents) {
    if (!may_read && !is_trusted && std::holds_alternative<InlineSource>(extent.extent.source))
      extent.extent.source = UnreadableSource{.is_damaged = true};
  }
  return snapshot;
}

Task<> MapReader::skip_holes(const MapRead& read, MapPage& page) {
  const ScanPage scanned =
      co_await space_.state.scan(make_chunk_key(read.inode, get_chunk_index(page.range.get_end())),
                                 make_chunk_key(read.inode, get_chunk_index(page.size.size) + 1), 1);
  if (scanned.rows.empty() && scanned.resume_after) co_return;
  Workspace workspace{space_};
  const MapState map = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    return get_map_state(rows.read_inode(read.inode).value_or(InodeRow{}));
  });
  if (map.version != page.size.summary.version) co_return;
  const std::uint64_t end =
      scanned.rows.empty() ? page.size.size : parse_chunk_key(scanned.rows.front().key) * chunk_bytes;
  page.range.length = std::min(read.range.length, std::min(end, page.size.size) - page.range.offset);
}

Task<> MapReader::hide_dead_bytes(InodeId inode, MapPage& page) {
  std::vector<std::pair<std::size_t, Future<StoreResult<std::string>>>> reads;
  for (std::size_t index = 0; index < page.extents.size(); ++index) {
    const Extent& extent = page.extents[index].extent;
    if (!has_dead_bytes(extent)) continue;
    if (reads.size() == max_fetched_unit_count) {
      shorten_page(page, index);
      break;
    }
    const FileRange stored = get_stored_range(extent);
    const std::string name = make_object_name(inode, std::get<PieceSource>(extent.source).object);
    reads.emplace_back(index, store_.get_objects().get_object({name, stored.offset, stored.length}));
  }
  for (const auto& [index, read] : reads) {
    context_.counters.record("contents.unit_fetched");
    Extent& extent = page.extents[index].extent;
    const StoreResult<std::string> stored = co_await read;
    if (auto bytes = stored ? decode_extent(inode, extent, *stored) : std::nullopt) {
      extent.source = InlineSource{std::move(*bytes)};
    } else {
      extent.source = UnreadableSource{stored || stored.error().kind == StoreErrorKind::not_found};
    }
  }
}

void MapReader::sign_extents(InodeId inode, MapPage& page, bool is_trusted) {
  for (MappedExtent& mapped : page.extents) {
    const auto* piece = std::get_if<PieceSource>(&mapped.extent.source);
    if (piece == nullptr) continue;
    mapped.is_object_signed = is_trusted && !piece->object.is_pack();
    const FileRange range = mapped.is_object_signed ? FileRange{} : get_stored_range(mapped.extent);
    mapped.signature =
        store_.get_objects().sign_get(make_object_name(inode, piece->object), range.offset, range.length);
  }
}

Task<FileResult> MapReader::read_map(const FileCall& call, const MapRead& read) {
  FileResult result = co_await read_page(call, read);
  const auto* page = std::get_if<MapPage>(&result.reply);
  // The object may have been replaced since the snapshot, or the store has sent wrong bytes once.
  if (read.should_sign && page != nullptr && std::ranges::any_of(page->extents, is_damaged))
    result = co_await read_page(call, read);
  co_return result;
}

Task<FileResult> MapReader::read_page(const FileCall& call, const MapRead& read) {
  Workspace workspace{space_};
  auto snapshot =
      co_await compute_with_rows(workspace, [&](Workspace& rows) { return read_snapshot(rows, call, read); });
  if (snapshot && snapshot->has_more_holes) co_await skip_holes(read, snapshot->page);
  co_await space_.state.wait_until_readable(workspace.get_required_index());
  if (!snapshot) co_return FileResult{snapshot.error()};
  MapPage& page = snapshot->page;
  // Whoever can read a directory store can read all of it.
  if (read.should_sign && !store_.get_location().is_directory()) {
    const bool is_trusted = snapshot->is_trusted;
    divide_extents(
        page, [&](const PieceSource& piece) { return !is_trusted || piece.object.is_pack(); }, !is_trusted);
    if (!is_trusted) co_await hide_dead_bytes(read.inode, page);
    sign_extents(read.inode, page, is_trusted);
  }
  co_return FileResult{.reply = std::move(page)};
}

}  // namespace fieldlock
