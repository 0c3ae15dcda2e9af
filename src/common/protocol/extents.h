#pragma once

// The extent map of a file, as rows and messages hold it. docs/design/contents.md describes it, and
// src/contents/format has its arithmetic.

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "common/protocol/content_rows.h"

namespace fieldlock {

/// One row holds the extents of this many bytes of a file.
inline constexpr std::uint64_t chunk_bytes = std::uint64_t{8} << 20U;
/// A piece has a checksum for each range of this size. The ranges are aligned to file offsets.
inline constexpr std::uint64_t unit_bytes = std::uint64_t{32} << 10U;
inline constexpr std::uint64_t checksum_bytes = 8;
/// The payload of a file up to this size is stored in its row.
inline constexpr std::uint64_t max_inline_bytes = 256;
/// These two count file bytes, without checksums.
inline constexpr std::uint64_t max_payload_bytes = std::uint64_t{32} << 10U;
inline constexpr std::uint64_t max_block_bytes = std::uint64_t{8} << 20U;
/// A writer compacts a chunk that has this many extents.
inline constexpr std::size_t compaction_extent_count = 256;
/// A publication that would leave more extents in a chunk is refused.
inline constexpr std::size_t max_chunk_extent_count = 1024;
/// Of one publication: the chunks that it touches, its blocks, and its pieces and holes together.
inline constexpr std::size_t max_publication_chunk_count = 64;
inline constexpr std::size_t max_publication_block_count = 64;
inline constexpr std::size_t max_publication_range_count = 4096;

struct FileRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + length; }
  auto operator<=>(const FileRange&) const = default;
};

/// Identifies a pack among those of one shard, or a block among those of one inode.
struct ObjectId {
  NamespaceEpoch epoch{};         ///< In which it was written.
  std::uint64_t generation = 0;   ///< Of a block's write lease. For a pack, the Term of its leader.
  std::uint64_t publication = 0;  ///< The number of a block's publication. Zero for a pack.
  std::uint64_t index = 0;

  [[nodiscard]] bool is_pack() const { return publication == 0; }
  auto operator<=>(const ObjectId&) const = default;
};

/// Zeros that hide a range of the file's base. Elsewhere a hole has no extent.
struct HoleSource {
  bool operator==(const HoleSource&) const = default;
};
struct InlineSource {
  std::string bytes;
  bool operator==(const InlineSource&) const = default;
};
/// A range of a piece. A reader fetches and verifies the whole units that overlap the extent.
struct PieceSource {
  ObjectId object;
  std::uint64_t object_offset = 0;  ///< Of the first of these units.
  std::uint32_t head_bytes = 0;     ///< The bytes of the first unit that precede the extent.
  std::uint32_t tail_bytes = 0;     ///< The bytes of the last unit that follow it.
  bool operator==(const PieceSource&) const = default;
};
/// The bytes at the same offset in the file's base, which has no checksums. Only a MapPage has such extents.
struct BaseSource {
  std::uint64_t generation = 0;  ///< See make_base_name.
  bool operator==(const BaseSource&) const = default;
};
/// The leader had to read these bytes for the client, and failed. Only a MapPage has such extents.
struct UnreadableSource {
  bool is_damaged = false;  ///< Otherwise the store was unavailable, and a later MapRead may succeed.
  bool operator==(const UnreadableSource&) const = default;
};

/// It is not empty. In a row, it lies within one chunk.
struct Extent {
  static constexpr bool is_length_prefixed = true;

  FileRange range;
  std::variant<HoleSource, InlineSource, PieceSource, BaseSource, UnreadableSource> source;
  bool operator==(const Extent&) const = default;
};

/// Sorted and disjoint.
using Extents = std::vector<Extent>;

/// An object that the writer has uploaded. It is the concatenation of the encoded `pieces`.
struct PublishedBlock {
  std::uint64_t index = 0;  ///< Of its ObjectId.
  std::vector<FileRange> pieces;
  bool operator==(const PublishedBlock&) const = default;
};

}  // namespace fieldlock
