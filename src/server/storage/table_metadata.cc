#include "server/storage/table_metadata.h"

#include <rocksdb/table.h>
#include <xxhash.h>

#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

/// The footer is a checksum type, two padded block handles, the format version and the magic number.
constexpr std::size_t footer_size = 53;
constexpr std::size_t version_offset = 41;
constexpr std::size_t magic_offset = 45;
constexpr std::uint64_t table_magic = 0x88E241B785F4CFF7;
/// A compression type and a 32-bit checksum follow each block.
constexpr std::size_t trailer_size = 5;
constexpr std::string_view properties_key = "rocksdb.properties";

struct BlockHandle {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

template <class Integer>
Integer load_integer(std::string_view bytes, std::size_t offset) {
  Integer value = 0;
  std::memcpy(&value, &bytes[offset], sizeof(value));
  return value;
}

/// Returns the uncompressed block whose handle starts `encoded_handle`, or nothing if either is corrupt.
std::optional<std::string> read_metadata_block(const PosixFile& file, std::string_view encoded_handle) {
  constexpr std::uint64_t max_block_size = std::uint64_t{1} << 20U;
  BlockHandle handle;
  if (!Decoder{encoded_handle}.read(handle) || handle.size > max_block_size ||
      handle.offset > file.get_size())
    return std::nullopt;
  std::string bytes(handle.size + trailer_size, '\0');
  if (file.read_at(handle.offset, bytes) != bytes.size() || bytes[handle.size] != rocksdb::kNoCompression ||
      load_integer<std::uint32_t>(bytes, handle.size + 1) !=
          static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), handle.size)))
    return std::nullopt;
  bytes.resize(handle.size);
  return bytes;
}

}  // namespace

std::optional<std::uint64_t> read_table_id(const PosixFile& file) {
  std::string footer(footer_size, '\0');
  const std::uint64_t file_size = file.get_size();
  if (file_size < footer_size || file.read_at(file_size - footer_size, footer) != footer_size ||
      footer.front() != rocksdb::kXXH3 ||
      load_integer<std::uint32_t>(footer, version_offset) != table_format_version ||
      load_integer<std::uint64_t>(footer, magic_offset) != table_magic)
    return std::nullopt;
  const std::string metaindex = read_metadata_block(file, footer.substr(1)).value_or("");
  // The metaindex has no prefix compression, and a value follows its key.
  const std::size_t key_offset = metaindex.find(properties_key);
  if (key_offset == std::string::npos) return std::nullopt;
  return read_metadata_block(file, metaindex.substr(key_offset + properties_key.size()))
      .transform([](const std::string& block) { return XXH3_64bits(block.data(), block.size()); });
}

}  // namespace fieldlock
