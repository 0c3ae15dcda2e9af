#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <vector>

namespace fieldlock::mount {

/// The pages of one file whose latest writeback has failed. The kernel takes them for clean and may drop
/// them, so reads on this mount get them from here. Thread-safe.
class RetainedPages {
 public:
  explicit RetainedPages(std::size_t page_bytes) : page_bytes_(page_bytes) {}

  /// `offset` starts a page.
  void store_pages(std::span<const char> bytes, std::uint64_t offset);
  /// Copies the retained bytes in the range of `buffer`, which starts at `offset`.
  void overlay_bytes(std::span<char> buffer, std::uint64_t offset) const;
  /// Erases the pages that have bytes in the range, and returns whether there were any.
  bool erase_pages(std::uint64_t offset, std::uint64_t length);
  void truncate_pages(std::uint64_t size);
  [[nodiscard]] bool is_empty() const;

 private:
  const std::size_t page_bytes_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::vector<char>> pages_;  ///< By offset.
};

}  // namespace fieldlock::mount
