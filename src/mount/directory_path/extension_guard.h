#pragma once

// Keeps a writeback from zeroing the bytes of a write that extends the file. See ExtensionTracker.

#include <cstdint>
#include <future>
#include <optional>
#include <vector>

#include "mount/directory_path/directory_path.h"

namespace fieldlock::mount {

/// Precedes a write call. Unless the page is read again, the kernel then keeps it locked during the write.
void drop_partial_page(const Request& request, OpenFile& file, InodeId inode);

/// Protects one write request, if a mapping may dirty the page that its call extends. It must outlive the
/// reply, for which its threads may wait.
class ExtensionGuard {
 public:
  ExtensionGuard(const Request& request, OpenFile& file, InodeId inode)
      : request_(request), file_(file), inode_(inode) {}
  ExtensionGuard(const ExtensionGuard&) = delete;
  ExtensionGuard& operator=(const ExtensionGuard&) = delete;
  ~ExtensionGuard();

  /// Precedes the write. Replaces zeros in `write.bytes` with the bytes of the caller's buffer. Throws
  /// ETIMEDOUT if that is unreadable, and the page was written back during the call.
  void restore_bytes(WriteRequest& write, const std::optional<CapabilityProbe>& probe);
  /// Precedes the reply to a write that ends at `end_offset`. It ends the zeroing, and drops the page.
  void raise_size(std::uint64_t end_offset);

 private:
  /// Follows start_store, whose result is the last of `threads_`. It waits for the running writeback.
  void drop_page(Duration min_wait);

  const Request& request_;
  OpenFile& file_;
  const InodeId inode_;
  std::optional<PageExtension> extension_;
  bool may_be_mapped_ = false;
  std::vector<char> restored_bytes_;
  std::vector<std::future<void>> threads_;
};

}  // namespace fieldlock::mount
