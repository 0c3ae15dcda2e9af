#pragma once

// A client's file logic, for programs with threads.
//
// Threading: the logic itself is single-threaded and runs on one Scheduler. A ContentService guards that with
// one mutex. Any thread enters it directly, so a buffered write costs no thread switch, and one thread of the
// service runs timers and completions. Every method here is thread-safe.
//
// - A method without a WaitOptions never waits for the cluster or the store, and runs no callback. A caller
//   may hold its own mutex.
// - A method with a WaitOptions may wait, also for PageCache::revoke_pages. Its caller must hold nothing that
//   a revocation needs. The exception is `read`, which never waits for a revocation.
// - The service's thread calls the PageCache, one call at a time, without the service's mutex. Those calls
// may
//   take a mutex and use the methods of the first kind. They must not wait.

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/protocol/content_rows.h"
#include "contents/file/file_types.h"
#include "fieldlock/client.h"

namespace fieldlock::contents {

struct SavedFile;

/// By default, a call waits out any outage.
struct WaitOptions {
  std::optional<TimePoint> deadline;   ///< The call then fails with ETIMEDOUT.
  std::function<void()> before_wait;   ///< Runs once, on the calling thread, if the call has to wait.
  std::function<bool()> is_cancelled;  ///< Polled every 100 ms of a wait. The call then fails with EINTR.
};

/// The contents of one regular file on this client. If its last owner destroys it, buffered changes are still
/// published, and the write lock is released.
class ThreadedFile {
 public:
  class Implementation;
  explicit ThreadedFile(std::unique_ptr<Implementation> implementation);
  ThreadedFile(const ThreadedFile&) = delete;
  ThreadedFile& operator=(const ThreadedFile&) = delete;
  ~ThreadedFile();

  /// Without a cache, or after its destruction, recalls complete at once.
  void set_page_cache(std::weak_ptr<PageCache> cache);

  /// Sends nothing; the caller has checked the permission. Calls to the servers use the credentials of the
  /// latest handle with the access that they need. While a handle is open, the file outlives its last name.
  [[nodiscard]] HandleId open_handle(const Credentials& credentials, bool is_writable);
  /// It neither publishes nor ends the lease: see `flush` and release_lease.
  void close_handle(HandleId handle);
  /// Fails if changes were discarded while `handle` was open and writable. Its changes and flushes then do
  /// too.
  [[nodiscard]] FileResult<> check_handle(HandleId handle) const;

  [[nodiscard]] FileState get_state() const;

  // --- The lease. Getting one needs an open handle, and for `exclusive` a writable one.

  /// Starts to get at least `mode`. PageCache::handle_grant or handle_refusal follows, unless the lease is
  /// held and not being recalled. An upgrade first recalls a shared lease, if the file has changed.
  void request_lease(LeaseMode mode);
  /// The same, as one call. A recall may follow at any time.
  [[nodiscard]] FileResult<> acquire_lease(LeaseMode mode, const WaitOptions& wait);
  /// Lowers an exclusive lease to a shared one, at once, so the cache must have no dirty page. Its clean
  /// pages stay valid. One commit then publishes the buffered changes and releases the lock; `flush` waits
  /// for it.
  void release_lease();
  /// For an open, a stat or a file lock. Returns once this client sees every change that was published, or
  /// buffered elsewhere, before the call; a writer that does not answer delays it by one lease at most. It
  /// recalls an outdated lease, and gets a shared one if none is held. `known` saves a call, if the caller
  /// has read the size group since its own request began.
  [[nodiscard]] FileResult<FileState> refresh(const std::optional<SizeGroup>& known, const WaitOptions& wait);

  // --- Reads, under any lease. Without one, and if the pinned version's objects are gone, they fail with
  // lease_needed_error: wait for the recall, if any, get a lease and repeat the call.

  /// Returns the bytes up to the end of the file. All are verified. Changes during the call may be included.
  [[nodiscard]] FileResult<ByteSlices> read(std::uint64_t offset, std::size_t length,
                                            const WaitOptions& wait);
  /// Returns nothing if the read would have to wait or would fail.
  [[nodiscard]] std::optional<ByteSlices> try_read(std::uint64_t offset, std::size_t length);
  /// As lseek, including ENXIO. Like `read`, it never waits for a revocation.
  [[nodiscard]] FileResult<std::uint64_t> seek(std::uint64_t offset, SeekTarget target,
                                               const WaitOptions& wait);

  // --- Changes. They only change the buffer. Without the exclusive lease, they fail with lease_needed_error.

  /// Should precede each `write` and `append`, which accept bytes beyond the limits of FileOptions.
  [[nodiscard]] FileResult<> wait_for_buffer_space(const WaitOptions& wait);
  [[nodiscard]] bool has_buffer_space() const;
  [[nodiscard]] FileResult<> write(HandleId handle, std::uint64_t offset, std::span<const char> bytes,
                                   const WriteFences& fences = {});
  /// Returns the offset of the bytes.
  [[nodiscard]] FileResult<std::uint64_t> append(HandleId handle, std::span<const char> bytes,
                                                 const WriteFences& fences = {});
  /// Stores dirty pages, without the bytes beyond the size. If it fails, all writable handles have lost
  /// changes.
  [[nodiscard]] FileResult<> write_back(std::uint64_t offset, std::span<const char> bytes,
                                        const WriteFences& fences = {});
  /// Sets the size. A truncation must be acknowledged only after a successful `flush`.
  [[nodiscard]] FileResult<> start_truncation(HandleId handle, std::uint64_t size,
                                              const WriteFences& fences = {});
  /// Makes the range a hole, and keeps the size. It too must be acknowledged only after a `flush`. To
  /// allocate, raise the size with start_truncation: the store reserves no space.
  [[nodiscard]] FileResult<> start_hole_punch(HandleId handle, std::uint64_t offset, std::uint64_t length,
                                              const WriteFences& fences = {});

  /// For close, fsync, an unlock, and before a change of times. Returns once all changes that preceded the
  /// call are committed, and then as check_handle. A cancelled flush discards nothing.
  [[nodiscard]] FileResult<> flush(HandleId handle, const WaitOptions& wait);

 private:
  friend class ContentService;

  template <class Method, class... Arguments>
  auto call_file(Method method, const Arguments&... arguments) const;
  template <class Value, class Method, class... Arguments>
  FileResult<Value> wait_for_file(const WaitOptions& wait, Method method, const Arguments&... arguments);

  std::unique_ptr<Implementation> implementation_;
};

/// While it exists, the service releases no write lock that a create in flight may have taken.
using CreationScope = std::shared_ptr<void>;

/// The open files of one session. It reports them to the servers, so that removed ones stay. It must outlive
/// its files, and `client` must outlive it.
class ContentService {
 public:
  /// Returns null if the cluster has no content store. A session has at most one service.
  [[nodiscard]] static Result<std::unique_ptr<ContentService>> open(Client& client,
                                                                    const FileOptions& options = {},
                                                                    const CallOptions& call_options = {});

  class Implementation;
  explicit ContentService(std::unique_ptr<Implementation> implementation);
  ContentService(const ContentService&) = delete;
  ContentService& operator=(const ContentService&) = delete;
  /// Discards unpublished changes, as a crash does.
  ~ContentService();

  /// Returns the one object of `inode`, a regular file. It sends nothing. The object keeps its shared lease
  /// and its cached map for as long as it has an owner, so own it while the kernel may have pages.
  [[nodiscard]] std::shared_ptr<ThreadedFile> get_file(InodeId inode);

  /// Must precede a Create that takes the write lock, and last until its adopt_created_file or its failure.
  [[nodiscard]] CreationScope begin_creation();
  /// Follows such a create. Unless another thread has used the inode first, the file is empty and has the
  /// exclusive lease; no handle_grant reports that. A recall waits for the first open_handle, so call
  /// set_page_cache before it.
  [[nodiscard]] std::shared_ptr<ThreadedFile> adopt_created_file(InodeId inode);

  [[nodiscard]] NamespaceEpoch get_epoch() const;

  /// For an open for reading, which has found `size`: advances an atime that is over a day old, without
  /// waiting. The destructor waits a moment for that.
  void record_read(InodeId inode, const SizeGroup& size, const Credentials& credentials);

  /// Returns the path of a directory store, and nothing for S3.
  [[nodiscard]] std::optional<std::filesystem::path> get_store_directory() const;

  /// For an unmount: publishes the changes of all files. Fails if any are lost.
  [[nodiscard]] FileResult<> flush_all(const WaitOptions& wait);

  struct MemoryUsage {
    std::size_t buffered_bytes = 0;
    std::size_t cached_bytes = 0;
  };
  [[nodiscard]] MemoryUsage get_memory_usage();

  // --- The handover of the files to another process, which continues the session.

  /// Lowers the limit of the buffered bytes by one step, until restore_buffer_limit. Returns whether the
  /// buffer is small. Fails if a file's changes wait for space.
  [[nodiscard]] FileResult<bool> shrink_buffers();
  void restore_buffer_limit();
  /// While paused, it gives up no exclusive lease on request. The servers repeat their recalls.
  void set_recalls_paused(bool is_paused);
  /// Starts to publish all changes. Returns whether no file has any, or work in progress, and each PageCache
  /// has got its calls. That lasts while recalls are paused and no method of a file is called.
  [[nodiscard]] bool try_settle_files();
  /// Needs settled files. It omits those without an owner.
  [[nodiscard]] std::vector<SavedFile> save_files();
  /// Needs a service without files. The result keeps the files until they have other owners.
  [[nodiscard]] std::vector<std::shared_ptr<ThreadedFile>> restore_files(const std::vector<SavedFile>& saved);

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fieldlock::contents
