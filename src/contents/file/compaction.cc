#include "contents/file/compaction.h"

#include <ranges>
#include <variant>

#include "contents/file/range_map.h"

namespace fieldlock::contents {

FileRange select_append_prefix(const std::vector<FileRange>& extents, FileRange append) {
  FileRange merged = append;
  for (const FileRange& extent : std::views::reverse(extents)) {
    if (extent.get_end() != merged.offset || extent.length > 2 * merged.length ||
        extent.length + merged.length > max_merged_append_bytes)
      break;
    merged = make_range(extent.offset, merged.get_end());
  }
  return make_range(merged.offset, append.offset);
}

std::vector<FileRange> apply_ranges(const std::vector<FileRange>& extents, FileRange hole,
                                    const std::vector<FileRange>& pieces) {
  RangeMap<std::monostate> map;
  for (const FileRange& extent : extents) map.assign(extent, {});
  map.erase(hole);
  for (const FileRange& piece : pieces) map.assign(piece, {});
  std::vector<FileRange> result;
  map.visit_entries(whole_file_range, [&](const auto& entry) { result.push_back(entry.range); });
  return result;
}

std::optional<FileRange> select_chunk_merge(const std::vector<FileRange>& extents) {
  if (extents.size() < compaction_extent_count) return std::nullopt;
  const std::size_t merged_count = extents.size() - (compaction_extent_count / 2) + 1;
  std::optional<FileRange> shortest;
  for (std::size_t first = 0; first + merged_count <= extents.size(); ++first) {
    const FileRange range = make_range(extents[first].offset, extents[first + merged_count - 1].get_end());
    if (!shortest || range.length < shortest->length) shortest = range;
  }
  return shortest;
}

}  // namespace fieldlock::contents
