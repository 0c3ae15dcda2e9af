#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "common/base/ids.h"
#include "server/storage/page_checksums.h"
#include "server/storage/table_format.h"

namespace fieldlock {

/// Starts the name of an empty file that marks a page as verified, although its checksum may be outdated. The
/// caller of TableRepair::clear_corrupt_blocks deletes these files afterwards.
inline constexpr std::string_view rewriting_marker_prefix = "REWRITING-";

/// Makes one table of a closed store readable again, in place. Methods block and throw.
class TableRepair {
 public:
  /// Reads every page, and restores those that lack one bit, and a damaged checksum file.
  explicit TableRepair(const std::filesystem::path& path);

  /// Returns whether the constructor found damage that this class can remove.
  [[nodiscard]] bool has_found_damage() const { return has_found_damage_; }
  /// Returns false if a page that is still corrupt holds an index, the properties or the store's own keys.
  [[nodiscard]] bool is_repairable() const { return is_repairable_; }
  /// Returns the shards that may have rows in the pages that are still corrupt.
  [[nodiscard]] const std::set<ShardId>& get_lost_shards() const { return lost_shards_; }

  /// Replaces the data and filter blocks in those pages with empty ones. Older rows of the lost shards
  /// become visible, so the caller must have durably recorded that these are to be erased.
  void clear_corrupt_blocks();

 private:
  void restore_metadata();
  /// Returns false if the page is still corrupt.
  bool restore_page(std::uint64_t page_index);
  [[nodiscard]] bool select_corrupt_blocks(const TableMetadata& metadata);
  /// Returns false if `block` is intact.
  bool select_block_if_corrupt(BlockHandle block);
  void mark_shared_pages() const;
  [[nodiscard]] std::filesystem::path make_marker_path(std::uint64_t page_index) const;
  [[nodiscard]] std::string read_page(std::uint64_t page_index) const;

  std::filesystem::path path_;
  PosixFile file_;
  std::uint64_t size_;
  std::optional<StoredPageChecksums> checksums_;
  std::uint64_t table_id_ = 0;
  std::set<std::uint64_t> corrupt_page_indexes_;
  std::vector<BlockHandle> corrupt_blocks_;
  std::set<ShardId> lost_shards_;
  bool has_found_damage_ = false;
  bool is_repairable_ = true;
};

}  // namespace fieldlock
