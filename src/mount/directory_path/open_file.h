#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "fieldlock/client.h"
#include "mount/directory_path/extension_tracker.h"
#include "mount/directory_path/kernel_size.h"
#include "mount/directory_path/orphan_contents.h"
#include "mount/directory_path/page_images.h"
#include "mount/directory_path/recent_reads.h"
#include "mount/directory_path/retained_pages.h"
#include "mount/directory_path/write_gate.h"
#include "mount/directory_path/write_lock.h"
#include "mount/directory_path/writeback_undo_log.h"
#include "mount/operations/orphan.h"

namespace fieldlock::mount {

/// What all open files of a mount share.
struct FileEnvironment {
  Client& client;
  const ContentStore& store;
  RemovalReader& removals;
  /// Arranges calls of OpenFile::service_write_lock for a file that is in use, first after the delay.
  std::function<void(InodeId, Duration)> request_service;
  WriteLockOptions tuning;
  std::atomic<std::int64_t> available_page_image_bytes =
      static_cast<std::int64_t>(tuning.max_page_image_bytes);
  std::atomic<std::uint64_t> write_lock_poll_count = 0;
};

/// How one open file description uses its file.
struct HandleMode {
  bool is_writable = false;
  bool is_mappable_for_writing = false;
  bool uses_page_cache = false;  ///< In read calls. A mapping uses it in any case.
};

/// The position of a write request in its system call. The first two are false if it is unknown.
struct CallPart {
  bool is_first = false;
  bool is_continuation = false;
  bool may_continue = false;  ///< The next request may be a further part of the same append.
};

/// One write request of the kernel, other than a writeback.
struct WriteRequest {
  std::span<const char> bytes;
  std::uint64_t offset = 0;         ///< For an append, this is the size that the kernel last saw.
  bool has_append_mode = false;     ///< O_APPEND. The request does not show RWF_APPEND or RWF_NOAPPEND.
  SizeMatch size_match{};           ///< Of `offset`. An append starts at the kernel's size of the file.
  bool is_cached = false;           ///< The kernel has also put the bytes into its page cache.
  std::uint64_t unpadded_size = 0;  ///< See KernelSize.
  pid_t caller_thread_id = 0;
  CallPart part;
  /// OpenFile::get_read_count before the kernel copied `bytes`, if it is known to be later than the previous
  /// write.
  std::optional<std::uint64_t> read_count;
  std::uint64_t writeback_count = 0;  ///< Of the call's CapabilityProbe, in its first request.
};

/// Throws if the caller has lost a file lock.
using LockCheck = absl::FunctionRef<void()>;
/// The same, and returns the fence of a file lock that the caller holds.
using FenceGetter = absl::FunctionRef<std::optional<FileLockFence>()>;

struct WriteResult {
  std::size_t byte_count = 0;
  bool has_stale_pages = false;     ///< The page cache may differ from the file from the request's offset on.
  std::uint64_t previous_size = 0;  ///< Of the file.
  bool has_concurrent_read = false;  ///< That is because a read may have replaced the written pages.
  bool is_moved_back = false;  ///< It was an append, and the file had shrunk below the request's offset.
};

/// The state that all descriptors of one regular file share on this mount. Methods are thread-safe, throw
/// std::system_error, and call RequestLoop::prepare_to_block where they need it.
class OpenFile {
 public:
  OpenFile(InodeId inode, FileEnvironment& environment);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  [[nodiscard]] InodeId get_inode() const { return file_.get_inode(); }

  /// Supplies the attributes with which the file continues if its inode is already removed.
  void seed_attributes(const Attributes& attributes);

  /// Checks `access_mask` against the current permissions, and opens the contents.
  void open_existing(const CallOptions& options, std::uint32_t access_mask);
  /// The creator may write whatever the mode is. The create was sent at `request_time` with `writer`.
  void open_created(const CallOptions& options, const Attributes& attributes, WriterId writer,
                    TimePoint request_time);
  /// Returns the handle's argument for flush_writes and sync_writes.
  [[nodiscard]] std::uint64_t add_handle(HandleMode mode);
  void remove_handle(HandleMode mode);
  [[nodiscard]] std::uint64_t get_read_count() const { return recent_reads_.get_read_count(); }
  /// Counts a read or a writeback, whose pages stay locked until its reply, until the result is destroyed.
  [[nodiscard]] std::shared_ptr<const int> start_page_transfer() const { return page_transfer_token_; }
  [[nodiscard]] bool has_page_transfers() const { return page_transfer_token_.use_count() > 1; }
  [[nodiscard]] WriteGate& get_write_gate() { return write_gate_; }
  [[nodiscard]] ExtensionTracker& get_extension_tracker() { return extension_tracker_; }
  [[nodiscard]] bool has_handles() const { return handle_count_ != 0; }
  [[nodiscard]] bool is_created_by_mount() const { return is_created_by_mount_; }
  [[nodiscard]] bool is_open_for_writing() const { return writable_handle_count_ != 0; }

  /// Returns the count of bytes read, which is short only at the end of the file. A read that `is_cached`
  /// fills the page cache, for which the kernel has asked for the size already.
  [[nodiscard]] std::size_t read_bytes(std::span<char> buffer, std::uint64_t offset, bool is_cached,
                                       std::uint64_t max_kernel_size, const CallOptions& options);
  /// Returns whether a write by this caller must be preceded by clear_privileges.
  [[nodiscard]] bool has_privileges_to_clear(const CallOptions& options);
  void clear_privileges(const CallOptions& options);
  // The next three call `check_locks` once they hold the write lock. If this process is paused after that,
  // the next writer abandons the generation that they change.
  [[nodiscard]] WriteResult write_bytes(const WriteRequest& request, LockCheck check_locks);
  void allocate_range(const Allocation& allocation, LockCheck check_locks);
  /// Writes the bytes that shared mappings have stored in whole pages. It never extends the file, and throws
  /// nothing: flush_writes and sync_writes report a failure. With `should_retain`, a failure loses no store
  /// for readers on this mount. That needs a file that no other mount changes.
  void write_back_pages(std::span<const char> bytes, std::uint64_t offset, LockCheck check_locks,
                        bool should_retain);
  /// The bytes of a failed write stay in the page cache. This keeps a writeback from taking them for stores.
  void record_failed_write(const WriteRequest& request);
  /// See PageImages::may_be_cached.
  [[nodiscard]] bool may_have_cached_page(std::uint64_t offset);
  /// Returns the same. If that is true, the caller must drop the page.
  [[nodiscard]] bool record_page_drop(std::uint64_t offset);
  /// See PageImages::record_padding.
  void record_padding(std::uint64_t size);
  /// Calls `raise_size`, which must not wait for a page, and serves no read or writeback meanwhile. Zeros
  /// from `kernel_size` on are then no stores, until the caller has dropped that page.
  void raise_over_padding(std::uint64_t kernel_size, absl::FunctionRef<void()> raise_size);
  // These two publish. They fail if any write was lost since add_handle returned `initial_error_count`.
  void flush_writes(std::uint64_t initial_error_count);
  void sync_writes(std::uint64_t initial_error_count);

  // These serve the release and the acquisition of a file lock.
  [[nodiscard]] bool may_have_dirty_pages() const { return mappable_handle_count_ != 0; }
  void release_write_lock();
  /// Reads the attributes, and what other mounts have changed since the inode's removal.
  void record_file_lock(const CallOptions& options);
  [[nodiscard]] std::uint64_t get_error_count() const { return write_lock_.get_error_count(); }

  /// Includes this mount's unpublished writes, and waits for the publication of another mount's.
  [[nodiscard]] Attributes read_attributes(const CallOptions& options);
  /// The same without that wait, for a lookup whose result was `found`.
  [[nodiscard]] Attributes read_entry_attributes(const Attributes& found, const CallOptions& options);
  /// Reads the published size, unless this mount has the write lock. Returns whether another client can have
  /// truncated the file since the previous call.
  [[nodiscard]] bool refresh_unless_locked(const CallOptions& options);
  /// Returns the size without any call, so it may be out of date. 0 if none is known.
  [[nodiscard]] std::uint64_t get_known_size();
  /// Returns whether the inode is removed, and its changes since then exist only in this object.
  [[nodiscard]] bool is_changed_orphan() const { return is_changed_orphan_; }
  /// Returns whether it has a handle or the write lock. A closed file stays in its table for a while.
  [[nodiscard]] bool is_in_use();
  /// Returns the attributes after `change`. A truncation applies only under the lock of `get_fence`, if any.
  Attributes change_attributes(const AttributeChange& change, const CallOptions& options,
                               FenceGetter get_fence);
  /// Frees the bytes that a truncation has left in the content file.
  void trim_contents();
  /// Closes the descriptors of a generation that is superseded and deleted, so that its space is freed.
  void close_deleted_contents(std::chrono::milliseconds timeout);

  /// Returns the delay until the next call, or nothing if none is needed. Throws nothing.
  [[nodiscard]] std::optional<Duration> service_write_lock();

 private:
  /// The file as one read sees it.
  struct ContentView {
    std::shared_ptr<const ContentFile> contents;
    SizeGroup group;

    /// Returns nothing if the content file lacks bytes that it should have.
    [[nodiscard]] std::optional<std::size_t> read_bytes(std::span<char> buffer, std::uint64_t offset) const;
  };

  [[nodiscard]] std::unique_lock<std::timed_mutex> lock_for_blocking();
  [[nodiscard]] std::unique_lock<std::timed_mutex> lock_for_writing(LockCheck check_locks,
                                                                    bool is_new_call = false,
                                                                    bool is_writeback = false);

  // These need `mutex_`.
  [[nodiscard]] Attributes get_attributes();
  [[nodiscard]] ContentView get_content_view();
  void read_page(std::span<char> page, std::uint64_t offset);
  void retain_images(std::uint64_t offset, std::uint64_t byte_count);
  // These three need WriteLock::prepare_to_write.
  void undo_writebacks(const WriteRequest& request);
  [[nodiscard]] std::uint64_t select_write_offset(const WriteRequest& request);
  [[nodiscard]] std::size_t write_contents(std::span<const char> bytes, std::uint64_t offset);
  /// Counts an error if the data directory has lost writes that followed the inode's removal.
  void verify_orphan_writes();
  /// Passes them to the other mounts that take file locks, which may then truncate them.
  void finish_shared_orphan_writes();
  /// Lets the writes of an open descriptor outlast a chmod of another owner's file without contents.
  void create_foreign_contents();
  void refresh_with_foreign_writes(const CallOptions& options);
  // These two return false if the file is an orphan.
  [[nodiscard]] bool truncate_file(SetSize request, const CallOptions& options, FenceGetter get_fence);
  [[nodiscard]] bool send_change(const AttributeChange& change, const CallOptions& options);
  [[nodiscard]] bool is_privilege_removal(const AttributeChange& change);
  /// Precedes a change of that range by a call.
  void discard_retained_pages(std::uint64_t offset, std::uint64_t length);
  void check_error_count(std::uint64_t initial_error_count) const;

  FileEnvironment& environment_;
  std::timed_mutex mutex_;
  PublishedFile file_;
  WriteLock write_lock_;
  OrphanContents orphan_contents_{file_};
  PageImages page_images_;  ///< Kept while a handle is mappable for writing.
  WritebackUndoLog undo_log_{/*max_bytes=*/std::size_t{4} << 20U};
  RetainedPages retained_pages_;
  RecentReads recent_reads_;
  WriteGate write_gate_{/*max_request_delay=*/500ms};
  ExtensionTracker extension_tracker_{static_cast<std::uint64_t>(::getpagesize())};
  const std::shared_ptr<const int> page_transfer_token_ = std::make_shared<const int>();
  std::uint64_t read_count_at_write_ = 0;  ///< At the latest write request.
  std::uint64_t change_count_ = 0;         ///< Of this mount's writes, allocations and truncations.

  std::optional<std::uint32_t> writer_uid_;  ///< Of the latest caller that opened the file for writing.
  std::atomic<int> writable_handle_count_ = 0;
  std::atomic<int> handle_count_ = 0;
  std::atomic<int> mappable_handle_count_ = 0;
  std::atomic<int> cached_handle_count_ = 0;
  /// Opened before the first write to `written_generation_`. A later descriptor would miss a writeback error
  /// that another process has seen.
  std::shared_ptr<const ContentFile> written_contents_;
  std::uint64_t written_generation_ = 0;
  std::optional<std::uint64_t> synced_generation_;     ///< The name of its content file is durable.
  std::uint64_t write_end_offset_ = 0;                 ///< Of the latest write request, in the file.
  std::optional<std::uint64_t> overwrite_end_offset_;  ///< The same, if its call is known to be no append.
  bool has_reported_refusal_ = false;
  bool was_locked_at_refresh_ = true;  ///< At the latest refresh_unless_locked.
  bool is_service_requested_ = false;
  std::atomic<TimePoint> writeback_refusal_end_time_ = TimePoint::min();
  std::atomic<bool> is_created_by_mount_ = false;
  std::atomic<bool> is_changed_orphan_ = false;
};

}  // namespace fieldlock::mount
