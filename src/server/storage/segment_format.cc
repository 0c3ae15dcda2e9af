#include "server/storage/segment_format.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <iterator>
#include <optional>
#include <span>
#include <string>

#include "common/base/codec.h"
#include "server/storage/format_version.h"

namespace fieldlock {
namespace {

static_assert(std::endian::native == std::endian::little, "headers are stored in little-endian byte order");

constexpr std::uint64_t segment_magic = 0x4C4E524A4B434C46;  // "FLCKJRNL"

/// Every format version keeps this layout, so that a newer version is distinguishable from damage.
struct SegmentHeader {
  std::uint64_t magic = segment_magic;
  std::uint64_t format_version = 0;
  SegmentIdentity identity;
  std::uint64_t checksum = 0;
};

struct BatchHeader {
  BatchPosition position;
  std::uint64_t body_size = 0;
  std::uint64_t body_checksum = 0;
  std::uint64_t checksum = 0;
};

std::size_t round_up_to_block(std::size_t byte_count) {
  return (byte_count + journal_block_size - 1) / journal_block_size * journal_block_size;
}

std::uint64_t compute_checksum(std::string_view bytes, const SegmentIdentity& identity) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), identity.generation ^ identity.salt);
}

/// Covers the fields before `checksum`, which is the last.
template <class Header>
std::uint64_t compute_header_checksum(const Header& header, const SegmentIdentity& identity) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(Header)>>(header);
  return compute_checksum({bytes.data(), sizeof(Header) - sizeof(header.checksum)}, identity);
}

template <class Header>
void encode_blocks(Header header, const SegmentIdentity& identity, std::string_view body,
                   BlockBuffer& output) {
  header.checksum = compute_header_checksum(header, identity);
  const auto bytes = std::bit_cast<std::array<char, sizeof(Header)>>(header);
  output.assign({bytes.data(), bytes.size()}, body);
}

template <class Header>
std::optional<Header> read_header(std::string_view segment, std::size_t offset) {
  if (offset + sizeof(Header) > segment.size()) return std::nullopt;
  std::array<char, sizeof(Header)> bytes{};
  segment.copy(bytes.data(), bytes.size(), offset);
  return std::bit_cast<Header>(bytes);
}

std::unexpected<OpenError> make_damage_error(std::string message) {
  return std::unexpected(OpenError{.kind = OpenError::Kind::damaged, .message = std::move(message)});
}

std::expected<SegmentIdentity, OpenError> parse_identity(std::string_view segment) {
  const auto header = read_header<SegmentHeader>(segment, 0);
  if (!header || header->magic != segment_magic ||
      header->checksum != compute_header_checksum(*header, header->identity)) {
    return make_damage_error("the segment header is corrupt");
  }
  if (const auto error = find_format_version_error(header->format_version, journal_format_version))
    return std::unexpected(OpenError{OpenError::Kind::incompatible, "the segment has " + *error});
  return header->identity;
}

std::optional<BatchHeader> find_batch_header(std::string_view segment, const SegmentIdentity& identity,
                                             std::size_t offset) {
  const auto header = read_header<BatchHeader>(segment, offset);
  const bool is_valid = header && header->position.offset == offset &&
                        header->checksum == compute_header_checksum(*header, identity);
  return is_valid ? header : std::nullopt;
}

bool append_records(const BatchPosition& position, std::string_view body, ParsedSegment& parsed) {
  if (parsed.records.empty()) parsed.first_sequence = position.first_sequence;
  auto records = decode<std::vector<JournalRecord>>(body);
  if (!records || position.first_sequence != parsed.first_sequence + parsed.records.size()) return false;
  std::ranges::move(*records, std::back_inserter(parsed.records));
  parsed.trim_sequence = position.trim_sequence;
  return true;
}

}  // namespace

void BlockBuffer::assign(std::string_view header, std::string_view body) {
  byte_count_ = round_up_to_block(header.size() + body.size());
  blocks_.resize(std::max(blocks_.size(), byte_count_ / journal_block_size));
  const std::span bytes{reinterpret_cast<char*>(blocks_.data()), byte_count_};
  header.copy(bytes.data(), header.size());
  body.copy(bytes.subspan(header.size()).data(), body.size());
  std::ranges::fill(bytes.subspan(header.size() + body.size()), '\0');
}

std::string_view BlockBuffer::get_bytes() const {
  return {reinterpret_cast<const char*>(blocks_.data()), byte_count_};
}

void encode_segment_header(const SegmentIdentity& identity, BlockBuffer& output,
                           std::uint64_t format_version) {
  encode_blocks(SegmentHeader{.format_version = format_version, .identity = identity}, identity, {}, output);
}

std::uint64_t get_batch_size(std::uint64_t body_size) {
  return round_up_to_block(sizeof(BatchHeader) + body_size);
}

void encode_batch(const SegmentIdentity& identity, const BatchPosition& position, std::string_view body,
                  BlockBuffer& output) {
  const BatchHeader header{
      .position = position, .body_size = body.size(), .body_checksum = compute_checksum(body, identity)};
  encode_blocks(header, identity, body, output);
}

std::expected<ParsedSegment, OpenError> parse_segment(std::string_view bytes, JournalSequence trim_sequence) {
  const auto identity = parse_identity(bytes);
  if (!identity) return std::unexpected(identity.error());
  ParsedSegment parsed{.generation = identity->generation};
  std::size_t end_offset = journal_block_size;  // Of the last valid batch.
  std::optional<std::size_t> corrupt_offset;
  for (std::size_t offset = end_offset; offset < bytes.size();
       offset = std::max(offset + journal_block_size, end_offset)) {
    const auto header = find_batch_header(bytes, *identity, offset);
    if (!header) continue;
    if (offset != end_offset) {
      corrupt_offset = end_offset;
      parsed.records.clear();
    }
    const std::string_view body = bytes.substr(offset + sizeof(BatchHeader), header->body_size);
    if (body.size() != header->body_size || compute_checksum(body, *identity) != header->body_checksum)
      continue;
    if (!append_records(header->position, body, parsed)) {
      return make_damage_error(fmt::format("the batch at offset {} is malformed", offset));
    }
    end_offset = offset + get_batch_size(body.size());
  }
  if (corrupt_offset &&
      (parsed.records.empty() || parsed.first_sequence > std::max(trim_sequence, parsed.trim_sequence)))
    return make_damage_error(fmt::format("the synced batch at offset {} is corrupt", *corrupt_offset));
  return parsed;
}

}  // namespace fieldlock
