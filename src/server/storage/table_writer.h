#pragma once

#include <chrono>
#include <filesystem>
#include <string_view>

#include "server/storage/paced_writer.h"
#include "server/storage/page_checksums.h"
#include "server/storage/posix_file.h"

namespace fieldlock {

/// Writes a new file of the store. A table gets page checksums of the bytes that were passed, and not of what
/// the disk returns later. Methods block and throw.
class TableWriter {
 public:
  /// See PacedWriter for `slice_interval`.
  TableWriter(const std::filesystem::path& path, PosixFile::FullDiskPolicy policy,
              std::chrono::nanoseconds slice_interval);
  TableWriter(const TableWriter&) = delete;
  TableWriter& operator=(const TableWriter&) = delete;
  TableWriter(TableWriter&&) = delete;
  TableWriter& operator=(TableWriter&&) = delete;
  ~TableWriter() = default;

  void append_bytes(std::string_view bytes);
  /// Makes the bytes durable, and the checksums of a complete table.
  void sync_data() const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return writer_.get_byte_count(); }

 private:
  std::filesystem::path path_;
  PosixFile::FullDiskPolicy policy_;
  PosixFile file_;
  PacedWriter writer_;
  std::optional<PageChecksumBuilder> checksums_;
};

}  // namespace fieldlock
