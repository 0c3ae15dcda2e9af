#include "contents/format/extent_arithmetic.h"

#include <algorithm>

#include "common/base/check.h"
#include "contents/format/pieces.h"

namespace fieldlock {
namespace {

/// Returns the first extent that ends after `offset`.
auto find_extent(auto& extents, std::uint64_t offset) {
  return std::ranges::upper_bound(extents, offset, {},
                                  [](const Extent& extent) { return extent.range.get_end(); });
}

}  // namespace

FileRange intersect_ranges(FileRange left, FileRange right) {
  const std::uint64_t begin = std::max(left.offset, right.offset);
  return {begin, std::max(begin, std::min(left.get_end(), right.get_end())) - begin};
}

Extent slice_extent(const Extent& extent, FileRange range) {
  range = intersect_ranges(extent.range, range);
  check(range.length != 0, "a slice overlaps its extent");
  if (const auto* source = std::get_if<InlineSource>(&extent.source))
    return {range, InlineSource{source->bytes.substr(range.offset - extent.range.offset, range.length)}};
  const auto* piece = std::get_if<PieceSource>(&extent.source);
  if (piece == nullptr) return {range, extent.source};
  const FileRange units = get_unit_range(extent);
  const std::uint64_t begin = std::max(units.offset, range.offset / unit_bytes * unit_bytes);
  const std::uint64_t end =
      std::min(units.get_end(), (range.get_end() + unit_bytes - 1) / unit_bytes * unit_bytes);
  return {range,
          PieceSource{piece->object,
                      piece->object_offset + get_encoded_size(FileRange{units.offset, begin - units.offset}),
                      static_cast<std::uint32_t>(range.offset - begin),
                      static_cast<std::uint32_t>(end - range.get_end())}};
}

Extents slice_extents(const Extents& extents, FileRange range) {
  Extents slices;
  for (auto extent = find_extent(extents, range.offset);
       range.length != 0 && extent != extents.end() && extent->range.offset < range.get_end(); ++extent)
    slices.push_back(slice_extent(*extent, range));
  return slices;
}

void erase_range(Extents& extents, FileRange range) {
  const auto first = find_extent(extents, range.offset);
  const auto end = std::find_if(first, extents.end(),
                                [&](const Extent& extent) { return extent.range.offset >= range.get_end(); });
  if (first == end || range.length == 0) return;
  Extents remainders;
  if (first->range.offset < range.offset) remainders.push_back(slice_extent(*first, {0, range.offset}));
  if (const Extent& last = *(end - 1); last.range.get_end() > range.get_end())
    remainders.push_back(slice_extent(last, {range.get_end(), last.range.get_end() - range.get_end()}));
  extents.insert(extents.erase(first, end), remainders.begin(), remainders.end());
}

void overlay_extent(Extents& extents, Extent extent) {
  erase_range(extents, extent.range);
  const auto position = find_extent(extents, extent.range.offset);
  extents.insert(position, std::move(extent));
}

std::vector<Extent> make_piece_extents(const ObjectId& object, std::uint64_t object_offset,
                                       const std::vector<FileRange>& pieces) {
  std::vector<Extent> extents;
  extents.reserve(pieces.size());
  for (const FileRange& piece : pieces) {
    extents.push_back({piece, PieceSource{object, object_offset}});
    object_offset += get_encoded_size(piece);
  }
  return extents;
}

}  // namespace fieldlock
