#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string_view>

#include "server/storage/page_checksums.h"
#include "server/storage/posix_file.h"

namespace fieldlock {

/// Hold the tables that will be ingested. Any other new table is the output of a compaction.
inline constexpr std::string_view staging_directory_name = "staging";
inline constexpr std::string_view received_directory_name = "received";

/// While a store has this file, a table that seems intact gets new page checksums in place of lost ones.
/// Otherwise that loss is damage, because no other check finds a block of another table with the same keys
/// and sizes. A successful open of the store deletes the file.
inline constexpr std::string_view acceptance_marker_name = "ACCEPT-TABLES";

/// A file that RocksDB reads at random offsets. Every read of a table is verified. Methods throw
/// std::system_error, with EIO for damage.
class TableFile {
 public:
  /// Verifies all of a table that has no valid page checksums, and then stores them.
  explicit TableFile(const std::filesystem::path& path);

  /// Blocks. Returns the count of bytes read, which is less than the size of `buffer` only at the file's end.
  [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<char> buffer) const;
  /// Returns whether the page cache had intact data for all of `buffer`. Never blocks or throws.
  [[nodiscard]] bool try_read_at(std::uint64_t offset, std::span<char> buffer) const;
  /// Lets the kernel read the bytes into the page cache.
  void prefetch_bytes(std::uint64_t offset, std::size_t byte_count) const;

 private:
  [[nodiscard]] PageChecksums open_checksums() const;
  [[nodiscard]] std::optional<std::size_t> read_verified(std::uint64_t offset, std::span<char> buffer,
                                                         PageChecksums::FileReader read_bytes) const;
  [[noreturn]] void throw_damage(std::string_view description) const;

  std::filesystem::path path_;
  PosixFile file_;
  std::uint64_t size_;
  std::optional<PageChecksums> checksums_;
};

}  // namespace fieldlock
