#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <functional>
#include <mutex>

#include "common/net/descriptor.h"
#include "mount/page_cache/kernel.h"
#include "mount/page_cache/task_pool.h"
#include "mount/page_cache/write_order.h"

namespace fieldlock::page_cache {

/// What only the rest of the mount knows.
struct MountFunctions {
  /// Opens the kernel's inode with O_RDONLY | O_CLOEXEC, or returns a closed descriptor and sets errno. It
  /// runs on an own thread. It must take no lock that a caller can hold, such as a directory's, and its
  /// requests must need no call to the cluster.
  std::function<Descriptor(InodeId)> open_inode;
  /// See Kernel::read_write_buffer.
  std::function<std::optional<std::string>(pid_t, InodeId, std::uint64_t, std::size_t)> read_write_buffer;
};

/// The Kernel of one FUSE connection.
///
/// The reply to INIT must have FUSE_EXPLICIT_INVAL_DATA and the largest `max_background`, since a writeback
/// must never queue behind fills that wait. It must lack the writeback cache, FUSE_ASYNC_DIO,
/// FUSE_ATOMIC_O_TRUNC, FUSE_AUTO_INVAL_DATA and FUSE_HANDLE_KILLPRIV_V2. COPY_FILE_RANGE must get ENOSYS,
/// and GETXATTR and LSEEK must not.
class FuseKernel final : public Kernel {
 public:
  explicit FuseKernel(MountFunctions functions);
  /// Calls stop_tasks.
  ~FuseKernel() override;

  /// Must precede the first request. `device` is /dev/fuse.
  void set_device(int device) { device_ = device; }
  /// Encloses every read of the device. `read_device` fills `buffer`, never blocks, and has the result of
  /// read(2). It may fail with EAGAIN while further requests are pending.
  [[nodiscard]] ssize_t read_request(void* buffer, absl::FunctionRef<ssize_t()> read_device);
  /// Returns the ticket of the WRITE that this thread has just read. Its handler must take it first of all.
  [[nodiscard]] static WriteOrder::Ticket take_write_ticket();
  /// Ends all waits of tasks, and joins their threads. The kernel's requests must still get replies, or the
  /// connection must be aborted.
  void stop_tasks();
  [[nodiscard]] std::size_t get_task_count() { return tasks_.get_task_count(); }
  void set_zeroing_writeback(bool has_fault) { has_zeroing_writeback_ = has_fault; }

  [[nodiscard]] std::uint64_t get_page_size() const override { return page_size_; }
  [[nodiscard]] bool has_zeroing_writeback() const override { return has_zeroing_writeback_; }
  void discard_pending_attributes(InodeId inode) override;
  void raise_size(InodeId inode, std::uint64_t size) override;
  void invalidate_pages(InodeId inode, Range pages) override;
  void wait_for_writebacks(InodeId inode) override;
  void wait_for_directory_lock(InodeId directory) override;
  [[nodiscard]] FileResult<std::shared_ptr<OwnDescriptor>> open_file(InodeId inode) override;
  void start_task(std::move_only_function<void()> task) override;
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const override;
  [[nodiscard]] bool is_stopping() const override { return is_stopping_; }
  [[nodiscard]] TimePoint get_time() const override { return BootClock::now(); }
  [[nodiscard]] std::optional<std::uint64_t> read_file_size_limit(pid_t thread_id) override;
  [[nodiscard]] std::optional<std::string> read_write_buffer(pid_t thread_id, InodeId inode,
                                                             std::uint64_t call_offset,
                                                             std::size_t byte_count) override;

 private:
  class OwnThreadScope;
  class FileDescriptor;

  /// Returns whether the kernel has accepted it.
  template <class Message>
  bool send_notification(int code, Message message, std::string_view payload = {});

  const MountFunctions functions_;
  const std::uint64_t page_size_;
  const Descriptor null_device_;
  std::atomic<int> device_ = -1;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_zeroing_writeback_ = false;
  WriteOrder write_order_;

  mutable std::mutex mutex_;
  std::condition_variable barrier_condition_;
  absl::flat_hash_set<std::uint64_t> pending_barriers_;
  std::uint64_t barrier_count_ = 0;
  absl::flat_hash_set<pid_t> own_threads_;
  std::atomic<std::size_t> own_thread_count_ = 0;  ///< Lets most requests skip `mutex_`.

  TaskPool tasks_;
};

}  // namespace fieldlock::page_cache
