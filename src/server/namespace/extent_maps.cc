#include "server/namespace/extent_maps.h"

#include <algorithm>

#include "contents/format/extent_arithmetic.h"
#include "server/namespace/extent_editor.h"
#include "server/namespace/step_applier.h"

namespace fieldlock {
namespace {

constexpr std::uint64_t max_truncated_chunk_count = 16;

/// Empties the chunks from `first` to `last`, unless they are too many or have too many extents.
bool try_clear_chunks(ExtentEditor& editor, std::uint64_t first, std::uint64_t last) {
  if (last - first >= max_truncated_chunk_count) return false;
  std::size_t extent_count = 0;
  for (std::uint64_t index = first; index <= last; ++index) extent_count += editor.edit_chunk(index).size();
  if (extent_count > max_chunk_extent_count) return false;
  for (std::uint64_t index = first; index <= last; ++index) editor.edit_chunk(index).clear();
  return true;
}

}  // namespace

MapState read_map_state(const InodeRow& row) {
  if (!row.map_state.empty() || row.size.written_size == 0) return get_map_state(row);
  return {.base_size = row.size.written_size, .base_generation = row.content.generation};
}

void update_map_state(Workspace& workspace, InodeId inode, InodeRow& row, const MapState& map) {
  const bool is_first_state = row.map_state.empty();
  const bool had_base = is_first_state ? row.may_have_contents() : get_map_state(row).base_size != 0;
  if (had_base && map.base_size == 0) {
    const std::uint64_t generation = is_first_state ? row.content.generation : map.base_generation;
    workspace.add_pending_work(make_work_key(WorkKind::dead_base, inode),
                               DeadBaseRow{generation, workspace.get_namespace().pin_clock});
  }
  row.size.written_size = 0;
  row.content = {};
  row.recovery = {};
  set_map_state(row, map);
}

void truncate_extents(Workspace& workspace, InodeId inode, MapState& map, std::uint64_t size) {
  if (size < map.extent_end) {
    ExtentEditor editor{workspace, inode, map};
    if (size % chunk_bytes != 0) erase_range(editor.edit_chunk(get_chunk_index(size)), {size, chunk_bytes});
    const std::uint64_t first = get_chunk_index(size + chunk_bytes - 1);
    const std::uint64_t last = get_chunk_index(map.extent_end - 1);
    if (first <= last && !try_clear_chunks(editor, first, last)) {
      map.first_trimmed_chunk = first;
      // The trim cannot tell which of its extents were counted. Too many allocated bytes are harmless.
      map.hidden_base_bytes = 0;
      workspace.add_pending_work(make_work_key(WorkKind::trim, inode), std::monostate{});
    }
    editor.write_changes();
    map.extent_end = size;
  }
  map.base_size = std::min(map.base_size, size);
}

void make_nameless(Workspace& workspace, InodeId inode, InodeRow& row) {
  row.link.link_count = 0;
  update_map_state(workspace, inode, row, read_map_state(row));
  workspace.add_pending_work(make_work_key(WorkKind::nameless_file, inode), NamelessRow{});
}

void erase_nameless_file(Workspace& workspace, InodeId inode, InodeRow row) {
  MapState map = get_map_state(row);
  truncate_extents(workspace, inode, map, 0);
  update_map_state(workspace, inode, row, map);
  erase_inode(workspace, inode, row);
  workspace.erase(make_work_key(WorkKind::nameless_file, inode));
}

}  // namespace fieldlock
