#pragma once

// A piece is one contiguous range of a file in an object. It is divided into units at the multiples of
// unit_bytes among the file offsets. Each unit is followed by its checksum, in 8 little-endian bytes.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/extents.h"

namespace fieldlock {

/// Returns the size of the piece that holds `range`, with its checksums.
[[nodiscard]] std::uint64_t get_encoded_size(FileRange range);
/// Returns the size of the object that holds `pieces`.
[[nodiscard]] std::uint64_t get_encoded_size(const std::vector<FileRange>& pieces);

/// XXH3 of the unit that starts at the file offset `offset`. The seed depends on `inode` and `offset`.
[[nodiscard]] std::uint64_t compute_unit_checksum(InodeId inode, std::uint64_t offset,
                                                  std::string_view bytes);

/// Appends the piece that holds `bytes` at the file offset `offset`.
void append_piece(std::string& output, InodeId inode, std::uint64_t offset, std::string_view bytes);
/// Returns whether `encoded` is a piece for `range`, with right checksums.
[[nodiscard]] bool verify_piece(InodeId inode, FileRange range, std::string_view encoded);

/// Returns the file range of the units that overlap `extent`, which has a PieceSource.
[[nodiscard]] FileRange get_unit_range(const Extent& extent);
/// Returns the range of the object that holds these units.
[[nodiscard]] FileRange get_stored_range(const Extent& extent);
/// Returns the bytes of `extent`, given the object's bytes in get_stored_range(extent). Returns nothing if
/// their length or a checksum is wrong.
[[nodiscard]] std::optional<std::string> decode_extent(InodeId inode, const Extent& extent,
                                                       std::string_view stored_bytes);

/// A pack is the concatenation of its pieces, and then a trailer that lists them in that order.
struct PackedPiece {
  InodeId inode{};
  FileRange range;
  bool operator==(const PackedPiece&) const = default;
};
[[nodiscard]] std::string make_pack_trailer(const std::vector<PackedPiece>& pieces);
/// Returns nothing if the trailer of the whole object `pack` is damaged, or does not match its size.
[[nodiscard]] std::optional<std::vector<PackedPiece>> parse_pack_trailer(std::string_view pack);

}  // namespace fieldlock
