#pragma once

// What a CachedFile asks of the kernel and of its host. FuseKernel implements it, and so do unit tests.

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/base/clock.h"
#include "contents/file/file_types.h"
#include "fieldlock/types.h"
#include "mount/page_cache/range_set.h"

namespace fieldlock::page_cache {

using contents::FileError;
using contents::FileResult;

/// The mount's own read-only descriptor of a file. Its requests reach the CachedFile from an own thread.
class OwnDescriptor {
 public:
  virtual ~OwnDescriptor() = default;

  /// Returns `i_size`. It sends no request and never waits.
  [[nodiscard]] virtual std::uint64_t get_inode_size() = 0;
  /// Sends a getattr. If the kernel applies the reply, it has truncated its pages when this returns.
  [[nodiscard]] virtual FileResult<> request_attributes() = 0;
  /// Sends an lseek, for which the kernel holds the inode lock.
  virtual void request_seek() = 0;
  virtual void start_writeback(Range pages) = 0;
  /// Kernels with temporary writeback pages do not wait for the requests: see Kernel::wait_for_writebacks.
  virtual void write_back_pages(Range pages) = 0;
  /// Removes the pages from `first_page` on that are clean and unmapped, and to which no call refers.
  virtual void evict_pages(std::uint64_t first_page) = 0;
  /// Reads one byte of `page` through the page cache, without a getattr.
  virtual void touch_page(std::uint64_t page) = 0;
};

/// All methods are thread-safe.
class Kernel {
 public:
  virtual ~Kernel() = default;

  [[nodiscard]] virtual std::uint64_t get_page_size() const = 0;
  /// Returns whether the writeback of a last page zeroes it beyond `i_size`. See ExtensionGuard.
  [[nodiscard]] virtual bool has_zeroing_writeback() const = 0;

  // --- These wait for no request.

  /// Makes the kernel discard the replies to the getattrs and lookups that it has sent. `stat` still returns
  /// their values.
  virtual void discard_pending_attributes(InodeId inode) = 0;
  /// Raises `i_size` by storing a zero at `size - 1`. No request may hold that page.
  virtual void raise_size(InodeId inode, std::uint64_t size) = 0;

  // --- These may wait for requests.

  /// Unmaps, writes back and removes `pages`. It waits for each locked page.
  virtual void invalidate_pages(InodeId inode, Range pages) = 0;
  /// Returns once every writeback that the kernel has queued is in the file's buffer.
  virtual void wait_for_writebacks(InodeId inode) = 0;
  /// Returns once the current holder of the lock of `directory` has released it.
  virtual void wait_for_directory_lock(InodeId directory) = 0;
  /// The result's destructor never waits.
  [[nodiscard]] virtual FileResult<std::shared_ptr<OwnDescriptor>> open_file(InodeId inode) = 0;

  // --- Threads and time.

  /// Runs `task` on another thread. It never waits for another task.
  virtual void start_task(std::move_only_function<void()> task) = 0;
  /// Returns whether the thread is in a call of open_file or of an OwnDescriptor.
  [[nodiscard]] virtual bool is_own_thread(pid_t thread_id) const = 0;
  /// Tasks then end their waits.
  [[nodiscard]] virtual bool is_stopping() const = 0;
  [[nodiscard]] virtual TimePoint get_time() const = 0;

  // --- Callers.

  /// Returns the thread's RLIMIT_FSIZE, unless that is infinite or unreadable.
  [[nodiscard]] virtual std::optional<std::uint64_t> read_file_size_limit(pid_t thread_id) = 0;
  /// For ExtensionGuard only. Returns `byte_count` bytes of the thread's running write call to `inode`, from
  /// `call_offset` within that call.
  [[nodiscard]] virtual std::optional<std::string> read_write_buffer(pid_t thread_id, InodeId inode,
                                                                     std::uint64_t call_offset,
                                                                     std::size_t byte_count) = 0;
};

}  // namespace fieldlock::page_cache
