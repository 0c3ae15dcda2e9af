#include "cli/maintenance/backup_file.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <istream>
#include <ostream>

#include "common/base/codec.h"
#include "server/storage/format_version.h"
#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

constexpr std::string_view signature = "FIELDLOCK-BACKUP";
constexpr char backup_format_version = 2;
constexpr std::uint64_t max_record_bytes = 8 * row_block_target_bytes;

static_assert(std::endian::native == std::endian::little);
struct RecordPrefix {
  std::uint64_t payload_size = 0;
  std::uint64_t checksum = 0;
};

/// After the header, each record holds a block, and the last one nothing.
using BlockRecord = std::optional<BackupBlock>;

/// The seed ties a record to its backup and its offset, so none can be moved, dropped or spliced in.
std::uint64_t compute_checksum(std::string_view payload, std::uint64_t backup_id, std::uint64_t offset) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), backup_id + offset);
}

std::unexpected<std::string> make_damage_failure(std::uint64_t offset, std::string_view reason) {
  return make_failure("the backup is damaged: the record at byte {} {}", offset, reason);
}

}  // namespace

OrError<> BackupWriter::write_record(std::string_view payload) {
  const RecordPrefix prefix{payload.size(),
                            compute_checksum(payload, summary_.header.backup_id, summary_.byte_count)};
  const auto prefix_bytes = std::bit_cast<std::array<char, sizeof(prefix)>>(prefix);
  output_ << std::string_view{prefix_bytes.data(), prefix_bytes.size()} << payload << std::flush;
  summary_.byte_count += sizeof(prefix) + payload.size();
  if (!output_) return make_failure("cannot write the backup: {}", describe_errno());
  return {};
}

OrError<> BackupWriter::write_header(const BackupHeader& header) {
  output_ << signature << backup_format_version;
  summary_.byte_count = signature.size() + 1;
  OrError<> result = write_record(encode(header));
  summary_.header = header;
  return result;
}

OrError<> BackupWriter::write_block(BackupBlock block) {
  if (block.rows.row_count == 0) return {};
  if (block.kind == RowKind::entry) summary_.entry_count += block.rows.row_count;
  return write_record(encode(BlockRecord{std::move(block)}));
}

OrError<BackupSummary> BackupWriter::write_trailer() {
  if (const OrError<> result = write_record(encode(BlockRecord{})); !result)
    return std::unexpected(result.error());
  return summary_;
}

OrError<BackupReader> BackupReader::open(std::istream& input,
                                         const std::function<void(std::uint64_t)>& on_progress) {
  BackupReader reader{input};
  OrError<> result = reader.read_header();
  if (result) result = reader.index_blocks(on_progress);
  if (!result) return std::unexpected(std::move(result.error()));
  return reader;
}

OrError<BackupHeader> BackupReader::peek_header(std::istream& input) {
  BackupReader reader{input};
  if (const OrError<> result = reader.read_header(); !result) return std::unexpected(result.error());
  return reader.summary_.header;
}

OrError<std::string> BackupReader::read_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  input_->read(bytes.data(), static_cast<std::streamsize>(byte_count));
  offset_ += input_->gcount();
  if (input_->eof()) return make_failure("the backup is truncated or damaged: it ends at byte {}", offset_);
  if (!*input_) return make_failure("cannot read the backup: {}", describe_errno());
  return bytes;
}

template <class Record>
OrError<Record> BackupReader::read_record() {
  const std::uint64_t offset = offset_;
  OrError<std::string> bytes = read_bytes(sizeof(RecordPrefix));
  if (!bytes) return std::unexpected(bytes.error());
  RecordPrefix prefix;
  std::memcpy(&prefix, bytes->data(), sizeof(prefix));
  if (prefix.payload_size > max_record_bytes) return make_damage_failure(offset, "has an invalid size");
  bytes = read_bytes(prefix.payload_size);
  if (!bytes) return std::unexpected(bytes.error());
  if (prefix.checksum != compute_checksum(*bytes, summary_.header.backup_id, offset))
    return make_damage_failure(offset, "fails its checksum");
  std::optional<Record> record = decode<Record>(*bytes);
  if (!record) return make_damage_failure(offset, "is malformed");
  return std::move(*record);
}

OrError<> BackupReader::read_header() {
  const OrError<std::string> start = read_bytes(signature.size() + 1);
  if (input_->bad()) return std::unexpected(start.error());
  if (!start || !start->starts_with(signature)) return make_failure("the file is not a Fieldlock backup");
  if (const auto error =
          find_format_version_error(static_cast<std::uint8_t>(start->back()), backup_format_version))
    return make_failure("the backup has {}", *error);
  const OrError<BackupHeader> header = read_record<BackupHeader>();
  if (!header) return std::unexpected(header.error());
  if (const auto error = find_format_version_error(header->row_format_version, store_format_version))
    return make_failure("the backup has row {}", *error);
  // No checksum covers the version byte. Backups of version 1, and no others, have rows of version 1.
  if ((start->back() == 1) != (header->row_format_version == 1))
    return make_damage_failure(start->size(), "contradicts the format version before it");
  if (header->shard_count == 0 || header->shard_count > max_shard_count)
    return make_damage_failure(start->size(), "has an invalid shard count");
  summary_.header = *header;
  return {};
}

OrError<> BackupReader::index_blocks(const std::function<void(std::uint64_t)>& on_progress) {
  while (true) {
    const std::uint64_t offset = offset_;
    const OrError<BlockRecord> record = read_record<BlockRecord>();
    if (!record) return std::unexpected(record.error());
    if (!*record) break;
    const auto& [shard, kind, rows] = **record;
    if (std::to_underlying(shard) >= summary_.header.shard_count ||
        std::ranges::count(backup_row_kinds, kind) == 0) {
      return make_damage_failure(offset, "has an invalid shard or row kind");
    }
    blocks_.push_back({offset, shard, kind});
    if (kind == RowKind::entry) on_progress(summary_.entry_count += rows.row_count);
  }
  summary_.byte_count = offset_;
  if (input_->peek() != std::istream::traits_type::eof())
    return make_damage_failure(offset_, "follows the trailer");
  input_->clear();
  return {};
}

std::vector<BackupReader::BlockLocation> BackupReader::find_blocks(
    std::initializer_list<RowKind> kinds) const {
  std::vector<BlockLocation> blocks;
  std::ranges::copy_if(blocks_, std::back_inserter(blocks), [&](const BlockLocation& block) {
    return std::ranges::count(kinds, block.kind) != 0;
  });
  return blocks;
}

OrError<std::vector<KeyValue>> BackupReader::read_rows(const BlockLocation& location) {
  offset_ = location.offset;
  input_->seekg(static_cast<std::streamoff>(offset_));
  const OrError<BlockRecord> record = read_record<BlockRecord>();
  if (!record) return std::unexpected(record.error());
  auto rows = *record ? decompress_rows((*record)->rows) : std::nullopt;
  if (!rows) return make_damage_failure(location.offset, "holds malformed rows");
  return std::move(*rows);
}

}  // namespace fieldlock
