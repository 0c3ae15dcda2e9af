#include "server/storage/table_format.h"

#include <lz4.h>
#include <rocksdb/table.h>
#include <xxhash.h>

#include <cstring>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

/// The footer is a checksum type, two padded block handles, the format version and the magic number.
constexpr std::size_t footer_size = 53;
constexpr std::size_t version_offset = 41;
constexpr std::size_t magic_offset = 45;
constexpr std::uint64_t table_magic = 0x88E241B785F4CFF7;
/// A block's checksum includes the product of this and its compression type.
constexpr std::uint32_t compression_type_factor = 0x6B9083D9;

template <class Integer>
Integer load_integer(std::string_view bytes, std::size_t offset) {
  Integer value = 0;
  std::memcpy(&value, &bytes[offset], sizeof(value));
  return value;
}

std::optional<std::string> decompress_block(std::string_view bytes) {
  Decoder decoder{bytes};
  std::uint32_t size = 0;
  if (!decoder.read(size) || size > LZ4_MAX_INPUT_SIZE) return std::nullopt;
  const std::string_view input = decoder.get_remainder();
  std::string block(size, '\0');
  const int capacity = static_cast<int>(size);
  if (LZ4_decompress_safe(input.data(), block.data(), static_cast<int>(input.size()), capacity) != capacity)
    return std::nullopt;
  return block;
}

/// Returns a decoder of the value of the first key in `block` that starts with `key_prefix`.
std::optional<Decoder> find_value(std::string_view block, std::string_view key_prefix) {
  for (BlockCursor cursor{block, BlockCursor::Kind::pairs}; cursor.read_next_entry();) {
    if (cursor.get_key().starts_with(key_prefix)) return Decoder{cursor.get_value()};
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> read_block(const PosixFile& file, BlockHandle handle) {
  const std::uint64_t file_size = file.get_size();
  if (handle.offset > file_size || handle.size > file_size - handle.offset) return std::nullopt;
  std::string bytes(handle.size + BlockHandle::trailer_size, '\0');
  if (file.read_at(handle.offset, bytes) != bytes.size()) return std::nullopt;
  const auto compression_type = load_integer<std::uint8_t>(bytes, handle.size);
  const auto hash = static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), handle.size));
  if (load_integer<std::uint32_t>(bytes, handle.size + 1) !=
      (hash ^ (compression_type * compression_type_factor)))
    return std::nullopt;
  bytes.resize(handle.size);
  if (compression_type == rocksdb::kNoCompression) return bytes;
  return compression_type == rocksdb::kLZ4Compression ? decompress_block(bytes) : std::nullopt;
}

std::string encode_empty_block(std::uint64_t size) {
  std::string bytes(size + BlockHandle::trailer_size, '\0');
  const auto checksum = static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), size));
  std::memcpy(&bytes[size + 1], &checksum, sizeof(checksum));
  return bytes;
}

std::optional<std::vector<IndexEntry>> parse_index(std::string_view block) {
  std::vector<IndexEntry> entries;
  BlockCursor cursor{block, BlockCursor::Kind::index};
  while (cursor.read_next_entry()) entries.emplace_back(std::string{cursor.get_key()}, cursor.get_handle());
  return cursor.is_complete() ? std::optional{std::move(entries)} : std::nullopt;
}

// The offsets of the restart points and their count follow the entries.
BlockCursor::BlockCursor(std::string_view block, Kind kind) : kind_(kind) {
  constexpr std::size_t word_size = sizeof(std::uint32_t);
  const std::uint64_t restart_count =
      block.size() < word_size ? 0 : load_integer<std::uint32_t>(block, block.size() - word_size);
  const std::uint64_t suffix_size = (restart_count + 1) * word_size;
  is_malformed_ = suffix_size > block.size();
  if (!is_malformed_) entries_ = block.substr(0, block.size() - suffix_size);
}

bool BlockCursor::read_next_entry() {
  if (is_malformed_ || entries_.empty()) return false;
  is_malformed_ = !decode_entry();
  return !is_malformed_;
}

bool BlockCursor::decode_entry() {
  Decoder sizes{entries_};
  std::uint32_t shared_size = 0;
  std::uint32_t suffix_size = 0;
  std::uint32_t value_size = 0;
  if (!sizes.read(shared_size) || !sizes.read(suffix_size) ||
      (kind_ == Kind::pairs && !sizes.read(value_size)))
    return false;
  entries_ = sizes.get_remainder();
  if (shared_size > key_.size() || std::uint64_t{suffix_size} + value_size > entries_.size()) return false;
  key_.resize(shared_size);
  key_.append(entries_.substr(0, suffix_size));
  value_ = entries_.substr(suffix_size, value_size);
  entries_.remove_prefix(std::size_t{suffix_size} + value_size);
  if (kind_ == Kind::pairs) return true;

  Decoder value{entries_};
  if (shared_size != 0 || !value.read(handle_)) return false;
  entries_ = value.get_remainder();
  return true;
}

std::uint64_t TableMetadata::get_table_id() const {
  return XXH3_64bits(properties.data(), properties.size());
}

std::optional<BlockHandle> TableMetadata::find_block(std::string_view name_prefix) const {
  std::optional<Decoder> value = find_value(metaindex, name_prefix);
  BlockHandle handle;
  return value && value->read(handle) ? std::optional{handle} : std::nullopt;
}

std::uint64_t TableMetadata::get_property(std::string_view name) const {
  std::optional<Decoder> value = find_value(properties, name);
  std::uint64_t number = 0;
  return value && value->read(number) ? number : 0;
}

std::optional<std::string_view> TableMetadata::find_property(std::string_view name) const {
  const std::optional<Decoder> value = find_value(properties, name);
  return value ? std::optional{value->get_remainder()} : std::nullopt;
}

bool TableMetadata::has_partitioned_index() const {
  return get_property("rocksdb.block.based.table.index.type") ==
         rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
}

bool TableMetadata::has_user_key_separators() const {
  return get_property("rocksdb.index.key.is.user.key") != 0;
}

std::optional<TableMetadata> read_table_metadata(const PosixFile& file) {
  std::string footer(footer_size, '\0');
  const std::uint64_t file_size = file.get_size();
  if (file_size < footer_size || file.read_at(file_size - footer_size, footer) != footer_size ||
      footer.front() != rocksdb::kXXH3 ||
      load_integer<std::uint32_t>(footer, version_offset) != table_format_version ||
      load_integer<std::uint64_t>(footer, magic_offset) != table_magic)
    return std::nullopt;
  TableMetadata metadata;
  BlockHandle metaindex_handle;
  Decoder handles{std::string_view{footer}.substr(1)};
  if (!handles.read(metaindex_handle) || !handles.read(metadata.index)) return std::nullopt;
  metadata.metaindex = read_block(file, metaindex_handle).value_or("");
  const std::optional<BlockHandle> properties_handle = metadata.find_block("rocksdb.properties");
  if (properties_handle) metadata.properties = read_block(file, *properties_handle).value_or("");
  return metadata.properties.empty() ? std::nullopt : std::optional{std::move(metadata)};
}

}  // namespace fieldlock
