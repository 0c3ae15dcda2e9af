#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "mount/directory_path/recent_reads.h"

namespace fieldlock::mount {

/// The bytes that a write call has copied beyond the kernel's size, into the page that contains that size.
struct PageExtension {
  std::uint64_t call_offset = 0;  ///< Of the call's first byte.
  std::uint64_t page_offset = 0;
  std::uint64_t kernel_size = 0;
  std::uint64_t end_offset = 0;  ///< At most the end of the page.
  bool fills_page = false;       ///< The kernel then caches the page without a read.
};

/// Follows the cached write calls on one file, which the kernel runs one at a time. Thread-safe.
///
/// From Linux 6.17, the writeback of the last page zeroes it beyond the kernel's size. The kernel raises that
/// size only at the end of a write call, and sends the call's requests from the unlocked page.
class ExtensionTracker {
 public:
  explicit ExtensionTracker(std::uint64_t page_bytes) : page_bytes_(page_bytes) {}

  /// `writeback_count` is that of the CapabilityProbe, which only the first request of a call has.
  [[nodiscard]] std::optional<PageExtension> track_request(std::uint64_t offset, std::uint64_t end_offset,
                                                           std::uint64_t kernel_size,
                                                           std::optional<std::uint64_t> writeback_count);
  /// Follows the store that raises the kernel's size to PageExtension::end_offset.
  void record_raised_size(std::uint64_t size);
  void record_writeback(std::uint64_t offset, std::uint64_t end_offset);
  [[nodiscard]] std::uint64_t get_writeback_count() const { return writebacks_.get_read_count(); }
  /// Returns whether the page may have been written back since the start of the call.
  [[nodiscard]] bool has_writeback(const PageExtension& extension);
  /// Returns whether the latest writeback of the file's last page was of that page or the previous.
  [[nodiscard]] bool has_active_mapping(const PageExtension& extension);

 private:
  struct Call {
    std::uint64_t offset = 0;
    std::uint64_t end_offset = 0;  ///< Of its requests so far.
    std::uint64_t kernel_size = 0;
    std::uint64_t writeback_count = 0;
    std::uint64_t raised_size = 0;
  };

  const std::uint64_t page_bytes_;
  std::mutex mutex_;
  Call call_;
  RecentReads writebacks_;
  std::optional<std::uint64_t> partial_page_index_;  ///< Of the latest writeback that ended inside a page.
};

}  // namespace fieldlock::mount
