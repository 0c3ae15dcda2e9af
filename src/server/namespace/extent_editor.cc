#include "server/namespace/extent_editor.h"

#include <algorithm>

#include "contents/format/extent_arithmetic.h"

namespace fieldlock {
namespace {

/// The result is not negative.
std::uint64_t add_change(std::uint64_t sum, std::int64_t change) {
  return static_cast<std::uint64_t>(std::max<std::int64_t>(static_cast<std::int64_t>(sum) + change, 0));
}

/// Writers do not see holes, so they would never compact them.
void join_holes(Extents& extents) {
  Extents joined;
  for (Extent& extent : extents) {
    if (!joined.empty() && joined.back().range.get_end() == extent.range.offset &&
        std::holds_alternative<HoleSource>(joined.back().source) &&
        std::holds_alternative<HoleSource>(extent.source)) {
      joined.back().range.length += extent.range.length;
    } else {
      joined.push_back(std::move(extent));
    }
  }
  extents = std::move(joined);
}

/// `row` has its new live bytes, and its old pending work.
WorkKind select_pending_work(const ObjectRow& row, std::int64_t live_change) {
  if (row.live_bytes == 0) return WorkKind::dead_object;
  if (2 * row.live_bytes >= row.data_bytes) return WorkKind::none;
  // A pack is less than half live while its publications commit one by one.
  const bool is_new_work =
      row.pending_work == WorkKind::dead_object || (row.pending_work == WorkKind::none && live_change < 0);
  return is_new_work ? WorkKind::sparse_object : row.pending_work;
}

}  // namespace

Extents& ExtentEditor::edit_chunk(std::uint64_t index) {
  const auto [position, is_new] = chunks_.try_emplace(index);
  Chunk& chunk = position->second;
  if (is_new) {
    chunk.stored = workspace_.read<ChunkRow>(make_chunk_key(inode_, index)).value_or(ChunkRow{}).extents;
    chunk.edited = chunk.stored;
  }
  return chunk.edited;
}

void ExtentEditor::write_extent(const Extent& extent) {
  const FileRange range = extent.range;
  for (auto index = get_chunk_index(range.offset); index <= get_chunk_index(range.get_end() - 1); ++index) {
    // Such a chunk has no row, and the search for it would miss the cache.
    if (index * chunk_bytes >= map_.extent_end && !map_.first_trimmed_chunk) chunks_.try_emplace(index);
    overlay_extent(edit_chunk(index), slice_extent(extent, get_chunk_range(index)));
  }
  map_.extent_end = std::max(map_.extent_end, range.get_end());
}

void ExtentEditor::punch_hole(FileRange range) {
  const FileRange mapped = intersect_ranges(range, {0, map_.extent_end});
  for (auto index = get_chunk_index(mapped.offset);
       mapped.length != 0 && index <= get_chunk_index(mapped.get_end() - 1); ++index)
    erase_range(edit_chunk(index), mapped);
  if (const FileRange hidden = intersect_ranges(range, {0, map_.base_size}); hidden.length != 0)
    write_extent({hidden, HoleSource{}});
}

std::size_t ExtentEditor::get_max_extent_count() const {
  std::size_t count = 0;
  for (const auto& [index, chunk] : chunks_) count = std::max(count, chunk.edited.size());
  return count;
}

void ExtentEditor::count_extents(const Extents& extents, std::int64_t sign, ByteChanges& live_changes) {
  for (const Extent& extent : extents) {
    const std::int64_t change = sign * static_cast<std::int64_t>(extent.range.length);
    if (!std::holds_alternative<HoleSource>(extent.source))
      map_.extent_bytes = add_change(map_.extent_bytes, change);
    const auto hidden_bytes =
        static_cast<std::int64_t>(intersect_ranges(extent.range, {0, map_.base_size}).length);
    map_.hidden_base_bytes = add_change(map_.hidden_base_bytes, sign * hidden_bytes);
    if (const auto* piece = std::get_if<PieceSource>(&extent.source)) live_changes[piece->object] += change;
  }
}

void ExtentEditor::write_changes() {
  // The chunks are not the real ones yet.
  if (!workspace_.is_complete()) return;
  for (auto& [index, chunk] : chunks_) {
    if (map_.base_size != 0) join_holes(chunk.edited);
  }
  ByteChanges live_changes;
  std::erase_if(chunks_, [](const auto& element) { return element.second.stored == element.second.edited; });
  for (const auto& [index, chunk] : chunks_) {
    count_extents(chunk.stored, -1, live_changes);
    count_extents(chunk.edited, 1, live_changes);
  }
  std::erase_if(live_changes, [](const auto& element) { return element.second == 0; });
  // An object that the same publication overwrites wholly is born dead.
  for (const auto& [object, row] : new_objects_) live_changes.try_emplace(object, 0);

  // Each read searches the workspace's writes, so all reads come first.
  std::vector<std::optional<ObjectRow>> rows;
  for (const auto& [object, change] : live_changes)
    rows.push_back(workspace_.read<ObjectRow>(make_object_key(get_object_key(inode_, object))));
  if (!workspace_.is_complete()) return;
  auto next_row = rows.begin();
  for (const auto& [object, change] : live_changes) {
    std::optional<ObjectRow>& row = *next_row++;
    if (const auto declared = new_objects_.find(object); !row && declared != new_objects_.end()) {
      row = declared->second;
      row->birth = workspace_.get_namespace().pin_clock;
    }
    if (row) {
      write_object(get_object_key(inode_, object), *row, change);
    } else {
      workspace_.skip_step({inode_, "an extent refers to an object without a row"});
    }
  }
  for (auto& [index, chunk] : chunks_) {
    if (chunk.edited.empty()) {
      workspace_.erase(make_chunk_key(inode_, index));
    } else {
      workspace_.put(make_chunk_key(inode_, index), ChunkRow{std::move(chunk.edited)});
    }
  }
  chunks_.clear();
  new_objects_.clear();
}

void ExtentEditor::write_object(const ObjectKey& key, ObjectRow row, std::int64_t live_change) {
  row.live_bytes = add_change(row.live_bytes, live_change);
  row.death = row.live_bytes == 0 ? std::optional{workspace_.get_namespace().pin_clock} : std::nullopt;
  const WorkKind work = select_pending_work(row, live_change);
  if (const WorkKind old_work = std::exchange(row.pending_work, work); old_work != work) {
    if (old_work != WorkKind::none) workspace_.erase(make_work_key(old_work, key));
    if (work != WorkKind::none) workspace_.add_pending_work(make_work_key(work, key), std::monostate{});
  }
  workspace_.put(make_object_key(key), row);
}

}  // namespace fieldlock
