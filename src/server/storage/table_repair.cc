#include "server/storage/table_repair.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <climits>
#include <system_error>
#include <tuple>
#include <utility>

#include "server/storage/shard_blocks.h"
#include "server/storage/store_keys.h"
#include "server/storage/table_file.h"

namespace fieldlock {
namespace {

/// The search for a flipped bit hashes 128 MiB, so it ends after this many failures in a table.
constexpr std::size_t max_failed_search_count = 16;
/// The properties, the metaindex and the footer take less.
constexpr std::uint64_t max_metadata_page_count = 4;

/// Returns the default value if `read` fails with EIO.
template <class Function>
std::invoke_result_t<Function> ignore_unreadable_data(Function read) {
  try {
    return read();
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error) throw;
    return {};
  }
}

std::optional<std::vector<IndexEntry>> read_index(const PosixFile& file, BlockHandle handle) {
  return read_block(file, handle).and_then(parse_index);
}

std::optional<std::vector<IndexEntry>> list_data_blocks(const PosixFile& file,
                                                        const TableMetadata& metadata) {
  std::optional<std::vector<IndexEntry>> top_level = read_index(file, metadata.index);
  if (!top_level || !metadata.has_partitioned_index()) return top_level;
  std::vector<IndexEntry> blocks;
  for (const IndexEntry& partition : *top_level) {
    const auto entries = read_index(file, partition.handle);
    if (!entries) return std::nullopt;
    blocks.insert(blocks.end(), entries->begin(), entries->end());
  }
  return blocks;
}

std::vector<IndexEntry> list_filter_blocks(const PosixFile& file, const TableMetadata& metadata) {
  if (const auto filter = metadata.find_block("fullfilter.")) return {{.handle = *filter}};
  const auto partitions = metadata.find_block("partitionedfilter.");
  return (partitions ? read_index(file, *partitions) : std::nullopt).value_or(std::vector<IndexEntry>{});
}

/// Returns the shard numbers that can have rows with previous_separator < key <= separator. No row has an
/// empty key, and RocksDB shortens a separator between two shards to at most the next shard's prefix.
std::set<ShardId> list_shards_between(std::string_view previous_separator, std::string_view separator) {
  const unsigned end_number =
      std::to_underlying(get_key_shard(separator)) + (separator.size() > shard_prefix_size ? 1U : 0U);
  std::set<ShardId> shards;
  for (unsigned number = std::to_underlying(get_key_shard(previous_separator)); number < end_number; ++number)
    shards.insert(static_cast<ShardId>(number));
  return shards;
}

}  // namespace

TableRepair::TableRepair(const std::filesystem::path& path)
    : path_(path),
      file_(path, O_RDWR),
      size_(file_.get_size()),
      checksums_(StoredPageChecksums::read_file(path, size_)) {
  const auto read_metadata = [&] {
    return ignore_unreadable_data([&] { return read_table_metadata(file_); });
  };
  if (checksums_ && !read_metadata()) restore_metadata();
  const std::optional<TableMetadata> metadata = read_metadata();
  if (!metadata) {
    // The unfinished output of a compaction has no checksums, and is no part of the store.
    is_repairable_ = !checksums_;
    return;
  }
  table_id_ = metadata->get_table_id();
  if (!checksums_ || !checksums_->belongs_to_table(table_id_)) {
    // Opening verifies the table, and writes its checksums.
    has_found_damage_ = ignore_unreadable_data([&] {
      const TableFile table{path};
      return true;
    });
    // The table may be unfinished output too. If it is part of the store, the next open refuses it.
    is_repairable_ = has_found_damage_ || !checksums_;
    return;
  }
  for (std::uint64_t index = 0; index < checksums_->get_page_count(); ++index) {
    if (!restore_page(index)) corrupt_page_indexes_.insert(index);
  }
  if (corrupt_page_indexes_.empty()) return;
  has_found_damage_ = true;
  is_repairable_ = ignore_unreadable_data([&] { return select_corrupt_blocks(*metadata); });
  if (is_repairable_) return;
  corrupt_page_indexes_.clear();
  lost_shards_.clear();
}

// Only the metadata can validate the checksums, so these are not yet trusted for the other pages.
void TableRepair::restore_metadata() {
  const std::uint64_t page_count = checksums_->get_page_count();
  for (std::uint64_t index = page_count - std::min(page_count, max_metadata_page_count); index < page_count;
       ++index)
    restore_page(index);
}

// A wrong bit matches once in 130,000 searches, and then fails the checksum of its block.
bool TableRepair::restore_page(std::uint64_t page_index) {
  std::string page = read_page(page_index);
  if (checksums_->matches_page(page_index, page)) return true;
  if (std::filesystem::exists(make_marker_path(page_index))) return true;
  if (corrupt_page_indexes_.size() >= max_failed_search_count) return false;
  for (char& byte : page) {
    const auto stored_byte = static_cast<unsigned char>(byte);
    for (unsigned bit_index = 0; bit_index < CHAR_BIT; ++bit_index) {
      byte = static_cast<char>(stored_byte ^ (1U << bit_index));
      if (!checksums_->matches_page(page_index, page)) continue;
      file_.write_at(page_index * checksum_page_size, page);
      file_.sync_data();
      has_found_damage_ = true;
      return true;
    }
    byte = static_cast<char>(stored_byte);
  }
  return false;
}

bool TableRepair::select_corrupt_blocks(const TableMetadata& metadata) {
  const std::optional<std::vector<IndexEntry>> data_blocks = list_data_blocks(file_, metadata);
  if (!data_blocks) return false;
  const std::optional<std::set<ShardId>> table_shards = find_table_shards(metadata);
  const std::size_t suffix_size = metadata.has_user_key_separators() ? 0 : sizeof(std::uint64_t);
  std::string_view previous_separator;
  for (const IndexEntry& block : *data_blocks) {
    const std::string_view separator =
        std::string_view{block.separator}.substr(0, block.separator.size() - suffix_size);
    const std::string_view lower_bound = std::exchange(previous_separator, separator);
    if (!select_block_if_corrupt(block.handle)) continue;
    if (separator >= position_key_prefix) return false;
    std::set<ShardId> shards = list_shards_between(lower_bound, separator);
    // The range may be far wider than the block's rows, and a copy of the store would then keep more.
    if (!table_shards && shards.size() > 2) return false;
    if (table_shards) std::erase_if(shards, [&](ShardId shard) { return !table_shards->contains(shard); });
    lost_shards_.merge(shards);
  }
  for (const IndexEntry& block : list_filter_blocks(file_, metadata)) select_block_if_corrupt(block.handle);
  // The filter follows the data, and the blocks that cannot be cleared follow both.
  return !corrupt_blocks_.empty() && corrupt_blocks_.back().get_end_offset() >=
                                         (*corrupt_page_indexes_.rbegin() + 1) * checksum_page_size;
}

bool TableRepair::select_block_if_corrupt(BlockHandle block) {
  const auto page_index = corrupt_page_indexes_.lower_bound(block.offset / checksum_page_size);
  if (page_index == corrupt_page_indexes_.end() || *page_index * checksum_page_size >= block.get_end_offset())
    return false;
  corrupt_blocks_.push_back(block);
  return true;
}

// The first and the last page of a block also hold other blocks. After a crash that leaves their checksums
// outdated, the next repair must not take those blocks for corrupt. It clears the same blocks again, because
// their corrupt pages still mismatch.
void TableRepair::mark_shared_pages() const {
  for (const BlockHandle& block : corrupt_blocks_) {
    for (const std::uint64_t offset : {block.offset, block.get_end_offset() - 1}) {
      const std::uint64_t index = offset / checksum_page_size;
      if (!corrupt_page_indexes_.contains(index))
        std::ignore = PosixFile{make_marker_path(index), O_WRONLY | O_CREAT};
    }
  }
  PosixFile{path_.parent_path(), O_RDONLY | O_DIRECTORY}.sync_all();
}

std::filesystem::path TableRepair::make_marker_path(std::uint64_t page_index) const {
  return path_.parent_path() /
         fmt::format("{}{}-{}", rewriting_marker_prefix, path_.stem().string(), page_index);
}

// It writes whole pages, because a partial write to an unreadable one would have to read it.
void TableRepair::clear_corrupt_blocks() {
  if (corrupt_page_indexes_.empty()) return;
  mark_shared_pages();
  for (const BlockHandle& block : corrupt_blocks_) {
    const std::uint64_t first_index = block.offset / checksum_page_size;
    std::string pages;
    for (std::uint64_t index = first_index; index * checksum_page_size < block.get_end_offset(); ++index)
      pages += read_page(index);
    const std::string empty_block = encode_empty_block(block.size);
    pages.replace(block.offset % checksum_page_size, empty_block.size(), empty_block);
    file_.write_at(first_index * checksum_page_size, pages);
    checksums_->set_pages(first_index, pages);
  }
  file_.sync_data();
  checksums_->overwrite_file(path_, table_id_);
}

std::string TableRepair::read_page(std::uint64_t page_index) const {
  const std::uint64_t offset = page_index * checksum_page_size;
  std::string page(std::min<std::uint64_t>(checksum_page_size, size_ - offset), '\0');
  std::ignore = ignore_unreadable_data([&] { return file_.read_at(offset, page); });
  return page;
}

}  // namespace fieldlock
