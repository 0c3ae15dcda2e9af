#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

#include "server/storage/posix_file.h"

namespace fieldlock {

/// Appends to a new file in small slices that go to the disk at once and at a limited rate. A journal's sync
/// waits for the writes that precede it in the disk's queue. journal/store-bursts.md has the measurements.
class PacedWriter {
 public:
  static constexpr std::size_t slice_byte_count = std::size_t{128} << 10U;

  /// Slices start at least `slice_interval` apart. `file` must outlive the writer.
  PacedWriter(const PosixFile& file, std::chrono::nanoseconds slice_interval)
      : file_(&file), slice_interval_(slice_interval) {}

  /// Blocks and throws. The caller syncs the file, which also reports any error of the writeback.
  void append_bytes(std::string_view bytes);
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  const PosixFile* file_;
  std::chrono::nanoseconds slice_interval_;
  std::chrono::steady_clock::time_point next_slice_time_;
  std::uint64_t byte_count_ = 0;
};

}  // namespace fieldlock
