#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/posix_file.h"

namespace fieldlock {

// RocksDB 7.8's checksum of a block covers neither its offset nor its file, so it accepts a valid block that
// a misdirected or lost write has left in place of another. A file beside each table therefore has the
// checksum of each of its pages. Functions block and throw, except for verify_pages.

inline constexpr std::size_t checksum_page_size = 4096;
inline constexpr std::string_view checksum_file_extension = ".checksums";

class StoredPageChecksums;

/// Computes the checksums of a table from its bytes.
class PageChecksumBuilder {
 public:
  void append_bytes(std::string_view bytes);
  /// Replaces the checksum file of `table_path`, and syncs it. The caller syncs the directory.
  void store_checksums(const std::filesystem::path& table_path, std::uint64_t table_id,
                       PosixFile::FullDiskPolicy policy) const;
  /// Returns whether `stored`, although it is corrupt, has all these checksums or else their hash.
  [[nodiscard]] bool is_confirmed_by(const StoredPageChecksums& stored, std::uint64_t table_id) const;

 private:
  /// Returns the contents of the checksum file, with 0 in place of the hash.
  [[nodiscard]] std::vector<std::uint32_t> list_words() const;

  std::vector<std::uint32_t> checksums_;
  std::string partial_page_;
};

/// The contents of a table's checksum file, which may be corrupt.
class StoredPageChecksums {
 public:
  /// Returns nothing if the checksum file of `table_path` is missing, unreadable or too short.
  [[nodiscard]] static std::optional<StoredPageChecksums> read_file(const std::filesystem::path& table_path,
                                                                    std::uint64_t table_size);

  /// Returns false if the file is corrupt or that of another table.
  [[nodiscard]] bool belongs_to_table(std::uint64_t table_id) const;
  [[nodiscard]] std::size_t get_page_count() const { return words_.size() - 1; }
  [[nodiscard]] bool matches_page(std::size_t index, std::string_view page) const;
  /// `pages` ends with a page or with the table.
  void set_pages(std::size_t first_index, std::string_view pages);
  /// Writes and syncs the checksums in place, which needs no space.
  void overwrite_file(const std::filesystem::path& table_path, std::uint64_t table_id);

 private:
  friend class PageChecksumBuilder;

  std::vector<std::uint32_t> words_;
};

/// The stored checksums of one table. They stay in the page cache, because they grow with the store.
class PageChecksums {
 public:
  /// Returns the count of bytes that it read.
  using FileReader = std::size_t (*)(const PosixFile& file, std::uint64_t offset, std::span<char> buffer);

  /// Returns nothing if the checksum file of `table_path` is missing, corrupt or that of another table.
  [[nodiscard]] static std::optional<PageChecksums> open(const std::filesystem::path& table_path,
                                                         std::uint64_t table_size, std::uint64_t table_id);

  /// `offset` is a multiple of checksum_page_size, and `bytes` ends with a page or with the table.
  [[nodiscard]] bool verify_pages(std::uint64_t offset, std::string_view bytes, FileReader read_bytes) const;

 private:
  explicit PageChecksums(PosixFile file) : file_(std::move(file)) {}

  PosixFile file_;
};

/// Gives the table `destination` the checksums of the table `source`, if that has any.
void link_page_checksums(const std::filesystem::path& source, const std::filesystem::path& destination);

/// Renames a table and its checksums.
void rename_table(const std::filesystem::path& source, const std::filesystem::path& destination);

/// Deletes the checksums of `table_path`, if it is a table that has any. Does not throw.
void delete_page_checksums(const std::filesystem::path& table_path);

}  // namespace fieldlock
