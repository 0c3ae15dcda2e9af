#pragma once

#include <cstdint>
#include <vector>

#include "common/protocol/extents.h"

namespace fieldlock {

[[nodiscard]] constexpr std::uint64_t get_chunk_index(std::uint64_t offset) { return offset / chunk_bytes; }
[[nodiscard]] constexpr FileRange get_chunk_range(std::uint64_t index) {
  return {index * chunk_bytes, chunk_bytes};
}

/// The result is empty if the ranges are disjoint.
[[nodiscard]] FileRange intersect_ranges(FileRange left, FileRange right);

/// Returns the part of `extent` within `range`, which must overlap it.
[[nodiscard]] Extent slice_extent(const Extent& extent, FileRange range);
/// Returns the parts of `extents` within `range`.
[[nodiscard]] Extents slice_extents(const Extents& extents, FileRange range);

/// Removes `range` from `extents`.
void erase_range(Extents& extents, FileRange range);
/// Adds `extent` in place of whatever it overlaps.
void overlay_extent(Extents& extents, Extent extent);

/// Returns an extent for each of `pieces`, which `object` holds consecutively from `object_offset` on.
[[nodiscard]] std::vector<Extent> make_piece_extents(const ObjectId& object, std::uint64_t object_offset,
                                                     const std::vector<FileRange>& pieces);

}  // namespace fieldlock
