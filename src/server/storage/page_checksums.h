#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "server/storage/posix_file.h"

namespace fieldlock {

/// The checksum of each page of one table. RocksDB 7.8's checksum of a block covers neither its offset nor
/// its file, so it accepts a valid block that a misdirected or lost write has left in place of another.
class PageChecksums {
 public:
  static constexpr std::size_t page_size = 4096;

  /// Loads the checksums that are stored beside `table_path` for `table_id`. If there are none, computes
  /// them from `table` and stores them; the page cache still holds a new table. Blocks and throws.
  PageChecksums(const std::filesystem::path& table_path, const PosixFile& table, std::uint64_t table_id);

  /// `offset` is a multiple of page_size, and `bytes` ends with a page or with the table.
  [[nodiscard]] bool verify_pages(std::uint64_t offset, std::string_view bytes) const;

  /// Deletes the stored checksums of `table_path`, if it is a table that has any.
  static void delete_stored_checksums(const std::filesystem::path& table_path);

 private:
  std::vector<std::uint32_t> checksums_;
};

}  // namespace fieldlock
