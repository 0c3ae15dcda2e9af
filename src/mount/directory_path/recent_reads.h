#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace fieldlock::mount {

/// The ranges of the latest reads that have filled the kernel's page cache for one file.
///
/// The kernel copies a write into its page, and unlocks that before it sends the request. If the page is then
/// dropped and read again, it lacks the write. Only get_read_count is thread-safe.
class RecentReads {
 public:
  [[nodiscard]] std::uint64_t get_read_count() const { return read_count_; }

  void record_read(std::uint64_t offset, std::uint64_t end_offset) {
    ranges_.at(read_count_ % ranges_.size()) = {offset, end_offset};
    ++read_count_;
  }

  /// Returns whether a read after the first `read_count` may overlap the range.
  [[nodiscard]] bool may_overlap(std::uint64_t read_count, std::uint64_t offset,
                                 std::uint64_t end_offset) const {
    if (read_count_ - read_count > ranges_.size()) return true;
    for (std::uint64_t index = read_count; index < read_count_; ++index) {
      const Range& range = ranges_.at(index % ranges_.size());
      if (range.offset < end_offset && offset < range.end_offset) return true;
    }
    return false;
  }

 private:
  struct Range {
    std::uint64_t offset = 0;
    std::uint64_t end_offset = 0;
  };

  std::array<Range, 32> ranges_;
  std::atomic<std::uint64_t> read_count_ = 0;
};

}  // namespace fieldlock::mount
