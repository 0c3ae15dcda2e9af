#pragma once

#include <absl/functional/function_ref.h>
#include <fuse3/fuse_lowlevel.h>
#include <sys/statvfs.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fieldlock/file_lock_types.h"
#include "mount/fuse/request_loop.h"
#include "mount/inode_cache/directory_table.h"
#include "mount/operations/orphan.h"

namespace fieldlock::mount {

struct Request;

/// How a lock call has ended.
struct LockOutcome {
  Status status = Status::ok;
  bool has_lost_writes = false;  ///< Under the lock that the call has released.
};

/// Serves the contents of regular files, and what the handlers of names, attributes and locks need to know of
/// them. Methods are thread-safe and throw std::system_error. `handle` is the `fh` of an open file.
class ContentPath {
 public:
  ContentPath() = default;
  ContentPath(const ContentPath&) = delete;
  ContentPath& operator=(const ContentPath&) = delete;
  virtual ~ContentPath() = default;

  // --- The session.

  /// Returns further flags for the reply to FUSE_INIT.
  [[nodiscard]] virtual std::uint64_t negotiate_features(fuse_conn_info& connection) = 0;
  /// Adds the handlers that open, read and write files. It follows the addition of all others.
  virtual void add_operations(fuse_lowlevel_ops& operations, SessionHooks& hooks) = 0;
  [[nodiscard]] virtual struct statvfs read_usage(const Request& request) = 0;

  // --- Attributes of regular files.

  [[nodiscard]] virtual bool is_in_use(InodeId inode) = 0;
  [[nodiscard]] virtual bool is_open_for_writing(InodeId inode) = 0;
  /// Completes the call for a regular file that is created without a handle.
  virtual void prepare_mknod(Create& call) = 0;
  /// For a lookup or a link, which has read `attributes` of any type. Adds this mount's unpublished writes.
  [[nodiscard]] virtual Attributes include_local_changes(const Request& request,
                                                         const Attributes& attributes) = 0;
  /// Precedes the reply to a lookup or a getattr, and may change the size and the block count in `status`.
  virtual void prepare_status(const Request& request, const Attributes& attributes, bool is_lookup,
                              struct stat& status) = 0;
  /// Precedes a reply with `entry`, of any type, once that has a node. It may change the size.
  virtual void record_entry(const Request& request, const EntryName& name, fuse_entry_param& entry) = 0;
  // These two reply. `info` is null for a call without a descriptor.
  virtual void serve_getattr(const Request& request, InodeId inode, const fuse_file_info* info) = 0;
  virtual void serve_setattr(const Request& request, InodeId inode, AttributeChange change,
                             const fuse_file_info* info) = 0;
  /// Follows a link. The kernel never discards the `attributes` of that reply.
  virtual void prepare_link_reply(const Request& request, Attributes& attributes) = 0;
  /// Precedes the reply to a request for security.capability. A cached write, an allocation or a truncation
  /// follows.
  virtual void prepare_change(const Request& request, InodeId inode) = 0;

  // --- File locks.

  /// Returns a number that rises whenever this mount loses changes to the file.
  [[nodiscard]] virtual std::uint64_t get_error_count(std::uint64_t handle) = 0;
  [[nodiscard]] virtual bool is_writable(std::uint64_t handle) = 0;
  /// Precedes the release of a range. It throws nothing: any loss raises the error count.
  virtual void publish_writes(const Request& request, InodeId inode, std::uint64_t handle) = 0;
  /// Follows the acquisition of `lock`, and makes the writes of other mounts visible.
  virtual void refresh_contents(const Request& request, const FileLock& lock, std::uint64_t handle) = 0;
  /// Returns whether the mutations of a process carry the fences of its file locks.
  [[nodiscard]] virtual bool has_lock_fences() const = 0;

  // --- Only a data directory needs the rest, for its removal records and its rules for SQLite.

  /// Returns the xattrs that a file had at its removal, if the cluster has kept them apart from its inode.
  [[nodiscard]] virtual std::optional<std::vector<Xattr>> read_final_xattrs(InodeId /*inode*/) {
    return std::nullopt;
  }
  /// Returns the value of an xattr of the root that describes this mount.
  [[nodiscard]] virtual std::optional<std::string> find_mount_xattr(std::string_view /*name*/) {
    return std::nullopt;
  }
  /// Runs `change`, which unlinks `name`.
  virtual void run_removal(const Request& /*request*/, const EntryName& /*name*/,
                           absl::FunctionRef<void()> change) {
    change();
  }
  /// Precedes each lock call and each release of an owner's locks. It may refuse an acquisition.
  virtual void prepare_lock_call(const Request& /*request*/, const FileLock& /*lock*/, bool /*should_wait*/) {
  }
  /// Returns whether `unlock` leaves the report of lost writes to a later one.
  [[nodiscard]] virtual bool defers_write_error(const FileLock& /*unlock*/) { return false; }
  virtual void adjust_lock_outcome(const Request& /*request*/, const FileLock& /*lock*/,
                                   LockOutcome& /*outcome*/) {}
  /// Precedes the reply to a lock call that has succeeded, and may still fail it.
  virtual void record_lock(const Request& /*request*/, const FileLock& /*lock*/) {}
};

}  // namespace fieldlock::mount
