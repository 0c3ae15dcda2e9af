#pragma once

// Reads RocksDB's block-based table format, for the checks that RocksDB 7.8 lacks.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/posix_file.h"

namespace fieldlock {

/// The version of the format that every store uses, with XXH3 checksums and LZ4 compression.
inline constexpr std::uint32_t table_format_version = 5;

[[nodiscard]] inline bool is_table_path(const std::filesystem::path& path) {
  return path.extension() == ".sst";
}

struct BlockHandle {
  /// A compression type and a 32-bit checksum follow each block.
  static constexpr std::size_t trailer_size = 5;

  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  [[nodiscard]] std::uint64_t get_end_offset() const { return offset + size + trailer_size; }
};

/// Returns the uncompressed contents of a block, or nothing if it is corrupt. Blocks and throws.
[[nodiscard]] std::optional<std::string> read_block(const PosixFile& file, BlockHandle handle);

/// Returns `size` zeros and their trailer. RocksDB reads that as a data block without entries, or as a filter
/// that contains every key.
[[nodiscard]] std::string encode_empty_block(std::uint64_t size);

struct IndexEntry {
  std::string separator;  ///< At least the block's last key, and less than the next block's first.
  BlockHandle handle;
};

/// Returns nothing if `block` is not an index.
[[nodiscard]] std::optional<std::vector<IndexEntry>> parse_index(std::string_view block);

/// Iterates over the entries of a block.
class BlockCursor {
 public:
  /// The entries of an index have no value size, and each is a restart point.
  enum class Kind : std::uint8_t { pairs, index };

  BlockCursor(std::string_view block, Kind kind);

  /// Returns false at the end, and at a malformed entry.
  [[nodiscard]] bool read_next_entry();
  /// Returns whether all entries were read, and were well-formed.
  [[nodiscard]] bool is_complete() const { return !is_malformed_ && entries_.empty(); }

  [[nodiscard]] std::string_view get_key() const { return key_; }
  /// Requires Kind::pairs.
  [[nodiscard]] std::string_view get_value() const { return value_; }
  /// Requires Kind::index.
  [[nodiscard]] BlockHandle get_handle() const { return handle_; }

 private:
  [[nodiscard]] bool decode_entry();

  Kind kind_;
  bool is_malformed_ = false;
  std::string_view entries_;
  std::string key_;
  std::string_view value_;
  BlockHandle handle_;
};

struct TableMetadata {
  BlockHandle index;
  std::string metaindex;
  std::string properties;

  /// Returns a hash of the properties, which identify the table.
  [[nodiscard]] std::uint64_t get_table_id() const;
  /// Returns the handle of the first block in the metaindex whose name starts with `name_prefix`.
  [[nodiscard]] std::optional<BlockHandle> find_block(std::string_view name_prefix) const;
  /// Returns an integer property below 128 or with a varint encoding, or 0 if it is absent.
  [[nodiscard]] std::uint64_t get_property(std::string_view name) const;
  [[nodiscard]] std::optional<std::string_view> find_property(std::string_view name) const;
  [[nodiscard]] bool has_partitioned_index() const;
  /// Without them, a separator ends with a sequence number and a type.
  [[nodiscard]] bool has_user_key_separators() const;
};

/// Returns nothing if the footer, the metaindex or the properties of the table `file` are corrupt. RocksDB
/// parses the properties before it verifies their checksum, and corrupt ones can abort the process. Blocks
/// and throws.
[[nodiscard]] std::optional<TableMetadata> read_table_metadata(const PosixFile& file);

}  // namespace fieldlock
