#include "contents/format/pieces.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

static_assert(std::endian::native == std::endian::little);

void append_word(std::string& output, std::uint64_t word) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(word)>>(word);
  output.append(bytes.data(), bytes.size());
}

std::uint64_t load_word(std::string_view bytes, std::size_t position) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.substr(position, sizeof(word)).data(), sizeof(word));
  return word;
}

std::uint64_t get_first_unit_length(FileRange range) {
  return std::min(range.length, unit_bytes - (range.offset % unit_bytes));
}

/// Calls `consume(offset, bytes)` for each unit. Returns false at the first damaged one.
bool visit_units(InodeId inode, FileRange range, std::string_view encoded, const auto& consume) {
  if (encoded.size() != get_encoded_size(range)) return false;
  while (range.length != 0) {
    const std::string_view unit = encoded.substr(0, get_first_unit_length(range));
    if (load_word(encoded, unit.size()) != compute_unit_checksum(inode, range.offset, unit)) return false;
    consume(range.offset, unit);
    encoded.remove_prefix(unit.size() + checksum_bytes);
    range = {range.offset + unit.size(), range.length - unit.size()};
  }
  return true;
}

}  // namespace

std::uint64_t get_encoded_size(FileRange range) {
  if (range.length == 0) return 0;
  const std::uint64_t unit_count = ((range.get_end() - 1) / unit_bytes) - (range.offset / unit_bytes) + 1;
  return range.length + (unit_count * checksum_bytes);
}

std::uint64_t get_encoded_size(const std::vector<FileRange>& pieces) {
  std::uint64_t size = 0;
  for (const FileRange& piece : pieces) size += get_encoded_size(piece);
  return size;
}

std::uint64_t compute_unit_checksum(InodeId inode, std::uint64_t offset, std::string_view bytes) {
  const std::array position{std::to_underlying(inode), offset};
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(position.data(), sizeof(position)));
}

void append_piece(std::string& output, InodeId inode, std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view unit = bytes.substr(0, get_first_unit_length({offset, bytes.size()}));
    output.append(unit);
    append_word(output, compute_unit_checksum(inode, offset, unit));
    offset += unit.size();
    bytes.remove_prefix(unit.size());
  }
}

bool verify_piece(InodeId inode, FileRange range, std::string_view encoded) {
  return visit_units(inode, range, encoded, [](std::uint64_t /*offset*/, std::string_view /*unit*/) {});
}

FileRange get_unit_range(const Extent& extent) {
  const auto& piece = std::get<PieceSource>(extent.source);
  return {extent.range.offset - piece.head_bytes, piece.head_bytes + extent.range.length + piece.tail_bytes};
}

FileRange get_stored_range(const Extent& extent) {
  return {std::get<PieceSource>(extent.source).object_offset, get_encoded_size(get_unit_range(extent))};
}

std::optional<std::string> decode_extent(InodeId inode, const Extent& extent, std::string_view stored_bytes) {
  std::string bytes;
  bytes.reserve(std::min<std::uint64_t>(extent.range.length, stored_bytes.size()));
  const auto append_unit = [&](std::uint64_t offset, std::string_view unit) {
    const std::uint64_t begin = std::max(offset, extent.range.offset);
    bytes.append(unit.substr(begin - offset, extent.range.get_end() - begin));
  };
  if (!visit_units(inode, get_unit_range(extent), stored_bytes, append_unit)) return std::nullopt;
  return bytes;
}

// The trailer is the encoded list, its size and its checksum.
std::string make_pack_trailer(const std::vector<PackedPiece>& pieces) {
  std::string trailer = encode(pieces);
  append_word(trailer, trailer.size());
  append_word(trailer, XXH3_64bits(trailer.data(), trailer.size()));
  return trailer;
}

std::optional<std::vector<PackedPiece>> parse_pack_trailer(std::string_view pack) {
  constexpr std::size_t word_bytes = sizeof(std::uint64_t);
  if (pack.size() < 2 * word_bytes) return std::nullopt;
  const std::size_t list_end = pack.size() - (2 * word_bytes);
  const std::uint64_t list_size = load_word(pack, list_end);
  if (list_size > list_end) return std::nullopt;
  const std::string_view covered = pack.substr(list_end - list_size, list_size + word_bytes);
  if (load_word(pack, list_end + word_bytes) != XXH3_64bits(covered.data(), covered.size()))
    return std::nullopt;
  auto pieces = decode<std::vector<PackedPiece>>(covered.substr(0, list_size));
  if (!pieces) return std::nullopt;
  std::uint64_t size = 0;
  for (const PackedPiece& piece : *pieces) size += get_encoded_size(piece.range);
  return size == list_end - list_size ? pieces : std::nullopt;
}

}  // namespace fieldlock
