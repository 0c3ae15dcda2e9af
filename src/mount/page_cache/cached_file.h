#pragma once

// The kernel's pages and `i_size` of one regular file, under the content lease. docs/design/page-cache.md
// explains the rules.

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "mount/page_cache/file_contents.h"
#include "mount/page_cache/kernel.h"
#include "mount/page_cache/write_order.h"

namespace fieldlock::page_cache {

struct SavedPages;

/// What the files of one mount share. It must outlive them.
struct MountContext {
  Kernel& kernel;
  /// Runs at a file's first open or truncation. It must not wait.
  std::function<std::unique_ptr<FileContents>(InodeId)> get_contents;
};

/// The sender of one request.
struct Caller {
  pid_t thread_id = 0;
  TimePoint start_time;  ///< It precedes the request's calls to the cluster.
  /// `before_wait` must let another thread read /dev/fuse. It may run more than once.
  WaitOptions wait;
};

/// The `fh` of the mount's own descriptors. Its requests need no check, and go to the same methods.
inline constexpr HandleId own_handle{~std::uint64_t{0}};

struct WriteRequest {
  HandleId handle{};
  std::uint64_t offset = 0;
  std::span<const char> bytes;
  bool has_append_flag = false;  ///< The request's flags have O_APPEND.
  bool is_direct = false;        ///< The request names a lock owner.
  WriteFences fences;
  WriteOrder::Ticket ticket;
  /// Before any byte changes, a publication with these credentials clears the setuid and setgid bits.
  std::optional<Credentials> privilege_remover{};
};

/// One object exists from the first reply that names the inode until the kernel forgets it. Thread-safe.
///
/// Every reply that has the file's size takes it from here. Each method serves one request, whose reply must
/// follow without a further wait for the cluster. Any method may wait, also for requests of the mount's own.
class CachedFile {
 public:
  virtual ~CachedFile() = default;

  /// `size` is that of the first reply. This allocates little, and makes no call.
  [[nodiscard]] static std::shared_ptr<CachedFile> create(const MountContext& mount, InodeId inode,
                                                          std::uint64_t size);

  // --- The handover to another process

  /// Returns whether a task or a request may be waiting for the kernel's further requests on this file.
  [[nodiscard]] virtual bool is_waiting_for_kernel() const = 0;
  /// Needs a mount without requests and tasks.
  [[nodiscard]] virtual SavedPages save_state() = 0;
  /// Needs a new object, and follows the restoration of the file's contents.
  virtual void restore_state(const SavedPages& saved) = 0;

  // --- Attributes

  /// For LOOKUP and READDIRPLUS, and for a GETATTR that an own thread sends or that must be applied.
  [[nodiscard]] virtual std::uint64_t get_entry_size(const Caller& caller) = 0;
  /// For LINK and for a SETATTR without a size, whose replies the kernel always applies.
  [[nodiscard]] virtual std::uint64_t get_forced_size(const Caller& caller) = 0;
  /// For any other GETATTR. `handle` is its `fh`, if it has one. `published` was read during the request.
  /// The result, if any, replaces its size, blocks and mtime. The kernel may discard the reply.
  [[nodiscard]] virtual FileResult<std::optional<FileState>> get_attributes(const Caller& caller,
                                                                            std::optional<HandleId> handle,
                                                                            const SizeGroup& published) = 0;

  // --- Handles. Replies have FOPEN_KEEP_CACHE, and never FOPEN_DIRECT_IO.

  /// For OPEN, after the check of permissions. An own thread gets own_handle.
  [[nodiscard]] virtual FileResult<HandleId> open_handle(const Caller& caller, const Credentials& credentials,
                                                         int flags,
                                                         const std::optional<SizeGroup>& published) = 0;
  /// For the CREATE of a new inode, whose reply has size 0. `contents` has the exclusive lease. `directory`
  /// is the request's node, or nothing for TMPFILE. It never waits.
  [[nodiscard]] virtual HandleId open_created_file(const Caller& caller, const Credentials& credentials,
                                                   int flags, std::unique_ptr<FileContents> contents,
                                                   std::optional<InodeId> directory) = 0;
  /// For RELEASE, and if the kernel has refused the reply with `handle`. It never waits.
  virtual void close_handle(HandleId handle) = 0;
  /// For FLUSH and FSYNC. Returns once this mount's changes are committed. A read-only handle waits only
  /// with `is_sync`.
  [[nodiscard]] virtual FileResult<> flush_handle(const Caller& caller, HandleId handle, bool is_sync) = 0;

  // --- File locks and times

  /// Between the grant of a file lock and its reply.
  [[nodiscard]] virtual FileResult<> refresh_contents(const Caller& caller, HandleId handle) = 0;
  /// Before an unlock or a change of times: commits this mount's changes, including stores into mappings.
  [[nodiscard]] virtual FileResult<> publish_changes(const Caller& caller) = 0;

  // --- Reads

  /// For READ. `is_direct`: the request names a lock owner. Otherwise the result has exactly `length` bytes.
  [[nodiscard]] virtual FileResult<ByteSlices> read_bytes(const Caller& caller, HandleId handle,
                                                          std::uint64_t offset, std::size_t length,
                                                          bool is_direct) = 0;
  /// For LSEEK.
  [[nodiscard]] virtual FileResult<std::uint64_t> seek_offset(const Caller& caller, HandleId handle,
                                                              std::uint64_t offset,
                                                              contents::SeekTarget target) = 0;

  // --- Changes

  /// Precedes every reply to a GETXATTR of `security.capability`. Each write call sends that before it copies
  /// a byte, and ignores an error.
  virtual void prepare_write_call(const Caller& caller) = 0;
  /// For a WRITE without FUSE_WRITE_CACHE. It writes all bytes or none.
  [[nodiscard]] virtual FileResult<> write_bytes(const Caller& caller, WriteRequest request) = 0;
  /// For a WRITE with FUSE_WRITE_CACHE. `caller.wait` must have no deadline and ignore signals.
  [[nodiscard]] virtual FileResult<> write_back_pages(const Caller& caller, WriteRequest request) = 0;
  /// For a SETATTR with a size, after the check of permissions. The reply must have `size`. After a success,
  /// no error may replace that reply.
  [[nodiscard]] virtual FileResult<FileState> truncate_file(const Caller& caller,
                                                            const Credentials& credentials,
                                                            std::optional<HandleId> handle,
                                                            std::uint64_t size,
                                                            const WriteFences& fences) = 0;
  /// For FALLOCATE.
  [[nodiscard]] virtual FileResult<> allocate_range(const Caller& caller, HandleId handle, int mode,
                                                    std::uint64_t offset, std::uint64_t length,
                                                    const WriteFences& fences) = 0;
};

}  // namespace fieldlock::page_cache
