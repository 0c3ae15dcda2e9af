#include "server/storage/table_verifier.h"

#include <fmt/core.h>

#include <compare>
#include <cstring>
#include <functional>
#include <stdexcept>
#include <utility>
#include <vector>

namespace rocksdb {
/// The hash of the stored Bloom filters, a prerelease of XXH3. No installed header declares it.
std::uint64_t Hash64(const char* data, std::size_t size);  // NOLINT(readability-identifier-naming)
}  // namespace rocksdb

namespace fieldlock {
namespace {

struct TableDamage : std::runtime_error {
  TableDamage(BlockHandle block, std::string_view reason)
      : runtime_error(fmt::format("the block at offset {} {}", block.offset, reason)) {}
};

/// A stored key ends with a sequence number and a type, which sort in descending order.
struct InternalKey {
  static constexpr std::size_t suffix_size = sizeof(std::uint64_t);

  std::string_view user_key;
  std::uint64_t inverted_suffix = UINT64_MAX;

  auto operator<=>(const InternalKey&) const = default;
};

InternalKey parse_key(std::string_view bytes, BlockHandle block) {
  if (bytes.size() < InternalKey::suffix_size)
    throw TableDamage{block, "has a key without a sequence number"};
  const std::size_t size = bytes.size() - InternalKey::suffix_size;
  std::uint64_t suffix = 0;
  std::memcpy(&suffix, &bytes[size], sizeof(suffix));
  return {bytes.substr(0, size), ~suffix};
}

/// Tests RocksDB's FastLocalBloom filter, which has lines of 512 bits and then 5 bytes of parameters.
bool may_contain_key(std::string_view filter, std::string_view user_key) {
  constexpr std::size_t parameter_size = 5;
  constexpr std::size_t line_size = 64;
  constexpr unsigned bit_index_shift = 32 - 9;
  constexpr std::uint32_t probe_factor = 0x9E3779B9;
  if (filter.size() < line_size + parameter_size) return false;
  // See encode_empty_block.
  if (filter.find_first_not_of('\0') == std::string_view::npos) return true;
  const std::string_view parameters = filter.substr(filter.size() - parameter_size);
  if (!parameters.starts_with(std::string_view{"\xFF\0", 2})) return false;
  const std::uint64_t hash = rocksdb::Hash64(user_key.data(), user_key.size());
  const std::uint64_t line_index = ((hash & UINT32_MAX) * (filter.size() / line_size)) >> 32U;
  const std::string_view line = filter.substr(line_index * line_size, line_size);
  auto probe = static_cast<std::uint32_t>(hash >> 32U);
  for (int probe_index = 0; probe_index < parameters[2]; ++probe_index, probe *= probe_factor) {
    const std::uint32_t bit_index = probe >> bit_index_shift;
    if ((static_cast<unsigned char>(line[bit_index / 8]) & (1U << (bit_index % 8))) == 0) return false;
  }
  return true;
}

class TableVerifier {
 public:
  TableVerifier(const PosixFile& file, const TableMetadata& metadata)
      : file_(file), metadata_(metadata), has_user_key_separators_(metadata.has_user_key_separators()) {}

  void verify_table() {
    if (const auto partitions = metadata_.find_block("partitionedfilter.")) {
      filter_partitions_ = read_index(*partitions);
    } else if (const auto filter = metadata_.find_block("fullfilter.")) {
      load_filter(*filter);
    }
    const bool is_partitioned = metadata_.has_partitioned_index();
    for (const IndexEntry& entry : read_index(metadata_.index)) {
      if (is_partitioned) {
        verify_index_partition(entry);
      } else {
        verify_data_block(entry);
      }
    }
    if (const auto tombstones = metadata_.find_block("rocksdb.range_del"))
      count_pairs(*tombstones, [](std::string_view /*key*/) {});
    verify_property("rocksdb.data.size", data_end_offset_);
    verify_property("rocksdb.num.entries", pair_count_);
    verify_property("rocksdb.raw.key.size", key_byte_count_);
    verify_property("rocksdb.raw.value.size", value_byte_count_);
  }

 private:
  [[nodiscard]] std::string read_valid_block(BlockHandle handle) const {
    std::optional<std::string> block = read_block(file_, handle);
    if (!block) throw TableDamage{handle, "has a checksum mismatch"};
    return std::move(*block);
  }

  [[nodiscard]] std::vector<IndexEntry> read_index(BlockHandle handle) const {
    std::optional<std::vector<IndexEntry>> entries = parse_index(read_valid_block(handle));
    if (!entries) throw TableDamage{handle, "is not an index"};
    return std::move(*entries);
  }

  void count_pairs(BlockHandle handle, const auto& visit_key) {
    const std::string block = read_valid_block(handle);
    BlockCursor cursor{block, BlockCursor::Kind::pairs};
    while (cursor.read_next_entry()) {
      ++pair_count_;
      key_byte_count_ += cursor.get_key().size();
      value_byte_count_ += cursor.get_value().size();
      visit_key(cursor.get_key());
    }
    if (!cursor.is_complete()) throw TableDamage{handle, "is not a data block"};
  }

  [[nodiscard]] InternalKey parse_separator(const IndexEntry& entry) const {
    return has_user_key_separators_ ? InternalKey{entry.separator} : parse_key(entry.separator, entry.handle);
  }

  void verify_index_partition(const IndexEntry& partition) {
    const std::vector<IndexEntry> entries = read_index(partition.handle);
    if (entries.empty() || entries.back().separator != partition.separator)
      throw TableDamage{partition.handle, "does not end with its key in the top-level index"};
    for (const IndexEntry& entry : entries) verify_data_block(entry);
  }

  void verify_data_block(const IndexEntry& entry) {
    if (entry.handle.offset != data_end_offset_)
      throw TableDamage{entry.handle, "does not follow its predecessor in the index"};
    data_end_offset_ = entry.handle.get_end_offset();
    const InternalKey separator = parse_separator(entry);
    const auto previous_separator =
        previous_entry_.transform(std::bind_front(&TableVerifier::parse_separator, this));
    bool is_first_key = true;
    count_pairs(entry.handle, [&](std::string_view bytes) {
      const InternalKey key = parse_key(bytes, entry.handle);
      if (key > separator || (is_first_key && previous_separator && key <= *previous_separator))
        throw TableDamage{entry.handle, "has a key outside its range in the index"};
      // A wrong filter lacks 99% of the keys, and covers many data blocks.
      if (std::exchange(is_first_key, false)) verify_filter(key, entry.handle);
    });
    previous_entry_ = entry;
  }

  void load_filter(BlockHandle handle) {
    if (filter_ && filter_offset_ == handle.offset) return;
    filter_ = read_valid_block(handle);
    filter_offset_ = handle.offset;
  }

  void verify_filter(const InternalKey& key, BlockHandle data_block) {
    if (!filter_partitions_.empty()) {
      while (partition_index_ + 1 < filter_partitions_.size() &&
             key > parse_separator(filter_partitions_[partition_index_]))
        ++partition_index_;
      load_filter(filter_partitions_[partition_index_].handle);
    }
    if (filter_ && !may_contain_key(*filter_, key.user_key))
      throw TableDamage{data_block,
                        fmt::format("has a key that the filter at offset {} lacks", filter_offset_)};
  }

  void verify_property(std::string_view name, std::uint64_t actual) const {
    const std::uint64_t expected = metadata_.get_property(name);
    if (actual != expected)
      throw TableDamage{metadata_.index,
                        fmt::format("indexes a {} of {}, expected {}", name, actual, expected)};
  }

  const PosixFile& file_;
  const TableMetadata& metadata_;
  bool has_user_key_separators_;
  std::vector<IndexEntry> filter_partitions_;
  std::size_t partition_index_ = 0;
  std::optional<std::string> filter_;
  std::uint64_t filter_offset_ = 0;
  std::optional<IndexEntry> previous_entry_;
  std::uint64_t data_end_offset_ = 0;
  std::uint64_t pair_count_ = 0;
  std::uint64_t key_byte_count_ = 0;
  std::uint64_t value_byte_count_ = 0;
};

}  // namespace

std::optional<std::string> find_table_damage(const PosixFile& file, const TableMetadata& metadata) try {
  TableVerifier{file, metadata}.verify_table();
  return std::nullopt;
} catch (const TableDamage& damage) {
  return damage.what();
}

}  // namespace fieldlock
