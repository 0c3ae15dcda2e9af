#pragma once

// Changes to the extent map of a whole file.

#include "server/namespace/extent_rows.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

[[nodiscard]] inline Status check_regular_file(FileType type) {
  if (type == FileType::file) return Status::ok;
  return type == FileType::directory ? Status::is_directory : Status::invalid_argument;
}

/// Returns whether the contents of `row` are in an extent map, or are a base that one would overlay.
[[nodiscard]] inline bool uses_extent_map(const ShardNamespace& space, const InodeRow& row) {
  return !row.map_state.empty() || (space.has_store && row.may_have_contents());
}

/// Like get_map_state, but a row without one has the contents of its data directory as its base.
[[nodiscard]] MapState read_map_state(const InodeRow& row);
/// Stores `map` in `row`, which the caller then stores. If that ends the file's base, it records the death.
void update_map_state(Workspace& workspace, InodeId inode, InodeRow& row, const MapState& map);

/// Discards the contents from `size` on. If that is too much for one change, it hides them and queues a trim.
void truncate_extents(Workspace& workspace, InodeId inode, MapState& map, std::uint64_t size);

/// Gives `row` the link count 0, and queues its erasure. The caller then stores it.
void make_nameless(Workspace& workspace, InodeId inode, InodeRow& row);
/// Erases a nameless file, and discards its contents.
void erase_nameless_file(Workspace& workspace, InodeId inode, InodeRow row);

}  // namespace fieldlock
