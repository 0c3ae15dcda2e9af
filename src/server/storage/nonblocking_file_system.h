#pragma once

#include <rocksdb/status.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

namespace fieldlock {

/// A compaction fails if it would leave less space than this, once its table exceeds small_table_bytes. Every
/// other write waits for space.
inline constexpr std::uint64_t compaction_min_available_bytes = std::uint64_t{8} << 20U;
inline constexpr std::uint64_t small_table_bytes = std::uint64_t{1} << 20U;

/// Each manifest is written twice, because no shard is readable without it. RocksDB ignores the copy's name.
inline constexpr std::string_view manifest_copy_prefix = "COPY-";

[[nodiscard]] std::filesystem::path make_manifest_copy_path(const std::filesystem::path& manifest_path);

/// Returns and clears the latest error of this thread's blocking reads of table files.
[[nodiscard]] rocksdb::Status take_table_read_error();

/// While one exists, its thread's reads of table files fail unless the page cache has the data.
class NonblockingReadScope {
 public:
  NonblockingReadScope();
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  NonblockingReadScope(NonblockingReadScope&&) = delete;
  NonblockingReadScope& operator=(NonblockingReadScope&&) = delete;
  ~NonblockingReadScope();

  void record_miss() { has_missed_ = true; }
  [[nodiscard]] bool has_missed() const { return has_missed_; }

 private:
  bool has_missed_ = false;
};

/// Returns RocksDB's default file system, with random reads that obey NonblockingReadScope, and with paced
/// writes. With `has_exact_reads`, the kernel reads ahead instead of RocksDB, so that a corrupt page fails
/// only the reads that need it.
[[nodiscard]] std::shared_ptr<rocksdb::FileSystem> make_nonblocking_file_system(bool has_exact_reads = false);

}  // namespace fieldlock
