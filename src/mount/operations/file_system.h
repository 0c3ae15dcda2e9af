#pragma once

#include <fuse3/fuse_lowlevel.h>

#include <array>
#include <atomic>
#include <chrono>
#include <memory>
#include <optional>
#include <system_error>
#include <vector>

#include "fieldlock/client.h"
#include "mount/caller/caller_jobs.h"
#include "mount/fuse/blocked_threads.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/handle_table.h"
#include "mount/fuse/mount_root.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"
#include "mount/fuse/retry_table.h"
#include "mount/inode_cache/alias_table.h"
#include "mount/inode_cache/dentry_updater.h"
#include "mount/inode_cache/file_name_table.h"
#include "mount/inode_cache/inode_refresher.h"
#include "mount/inode_cache/node_table.h"
#include "mount/inode_cache/pending_unlinks.h"
#include "mount/inode_cache/placeholder_inodes.h"
#include "mount/inode_cache/raced_creates.h"
#include "mount/inode_cache/rename_sources.h"
#include "mount/inode_cache/submount_table.h"
#include "mount/operations/directory_stream.h"
#include "mount/operations/early_lookups.h"
#include "mount/operations/lock_owners.h"
#include "mount/operations/orphan.h"

namespace fieldlock::mount {

class StorePath;

/// An xattr of the root. The kernel checks no permission for this namespace.
inline constexpr const char* control_xattr_name = "system.fieldlock_control_socket";

/// A session connects at its first call.
struct Sessions {
  Client main;
  Client locks;
};

struct Timeouts {
  std::chrono::milliseconds call_timeout;  ///< Of the requests on names and attributes.
  std::chrono::milliseconds data_timeout;  ///< Of those on the contents and the locks of open files.
};

/// A rename that has changed nothing, because it must wait for another client.
struct DeferredRename {
  Rename call;
  RequestDeadline deadline;
};

/// The state of a mount. A FUSE node id is an inode number, a placeholder or an alias.
struct FileSystem {
  FileSystem(Sessions sessions, Timeouts timeouts, std::filesystem::path mount_point)
      : client(std::move(sessions.main)),
        lock_client(std::move(sessions.locks)),
        call_timeout(timeouts.call_timeout),
        data_timeout(timeouts.data_timeout),
        locator(std::move(mount_point)) {
    nodes.add_reference({.attributes = {.inode = get_mount_root(), .type = FileType::directory}});
  }

  [[nodiscard]] bool serves_several_users() const;
  /// Makes the kernel write back and drop its pages of an open file. A `length` of 0 extends to the end.
  void invalidate_pages(InodeId inode, off_t offset, off_t length);
  /// Makes the kernel drop the unused dentries of `inode`. Returns false if it lacks that notification.
  bool prune_dentries(InodeId inode);

  RequestLoop loop;
  std::atomic<std::size_t> prefetch_count =
      0;  ///< Calls in flight. It outlives `client`, which completes them.
  Client client;
  Client lock_client;  ///< The renewals of file locks queue behind no other calls.
  const std::chrono::milliseconds call_timeout;
  const std::chrono::milliseconds data_timeout;
  StorePath* contents = nullptr;    ///< Set while the session is served.
  std::string control_socket_name;  ///< The value of control_xattr_name.
  /// By errno: the requests that have failed.
  std::array<std::atomic<std::uint64_t>, EHWPOISON + 1> error_counts{};
  CallerJobs jobs;
  LockOwners lock_owners;
  EarlyLookups early_lookups;
  ScanPredictor scans;
  HandleTable<DirectoryStream> directory_handles;
  /// The kernel drops a dentry whose revalidation fails with EACCES.
  std::atomic<bool> drops_denied_dentries = false;

  /// The kernel checks permissions (default_permissions). The cluster still checks every change.
  const bool has_kernel_checks = serves_several_users();
  BlockedThreads blocked_threads;
  NodeTable nodes;
  /// Until a lookup finds an inode with xattrs, a removal has none to keep for the orphan.
  std::atomic<bool> has_seen_xattrs = false;
  /// Lookups read xattrs until this time, because a call has just lost a race with a removal.
  std::atomic<TimePoint> xattr_prefetch_end_time{};
  DirectoryTable directories;
  FileNameTable file_names;
  SubmountTable submounts{directories};
  RacedCreates raced_creates;
  RenameSources rename_sources;
  PendingUnlinks pending_unlinks;
  PlaceholderInodes placeholders;
  AliasTable aliases;
  MountLocator locator;
  CachedNames cached_names{directories, file_names};
  InodeRefresher refresher{locator, cached_names};
  DentryUpdater dentry_updater{client, directories, submounts, locator};
  RetryTable<InodeId> moved_directories;
  RetryTable<DeferredRename> deferred_renames;
  RetryTable<DeferredRename> repeated_renames;  ///< Their wait is over.
};

enum class RequestKind : std::uint8_t {
  metadata,
  /// It has the data timeout, and never fails with EAGAIN, after which programs drop or repeat their bytes.
  data,
  lock,  ///< It has the data timeout.
};

/// One request of the kernel. A handler either replies or throws std::system_error.
struct Request {
  fuse_req_t handle;
  FileSystem& file_system;
  RequestKind kind = RequestKind::metadata;
  RequestDeadline deadline{
      file_system.blocked_threads.take_start_time(fuse_req_ctx(handle)->pid) + get_timeout(),
      fuse_req_ctx(handle)->pid};
  TimePoint start_time = BootClock::now();
  InodeId revalidated_directory{};  ///< Of a lookup: the kernel may have asked on behalf of its dentry.

  [[nodiscard]] std::chrono::milliseconds get_timeout() const {
    return kind == RequestKind::metadata ? file_system.call_timeout : file_system.data_timeout;
  }
  /// For work on behalf of all users of a file, such as a writeback. The kernel can name the thread that has
  /// triggered it, whose signals and earlier waits must not end it.
  [[nodiscard]] RequestDeadline get_shared_deadline() const { return {start_time + get_timeout()}; }
  /// Has the caller's uid, gid and supplementary gids, and the fences of its process's file locks.
  [[nodiscard]] CallOptions get_caller_options() const;
  /// For calls that check no permission. It saves reading the supplementary gids from /proc.
  [[nodiscard]] CallOptions get_unchecked_options() const;
  /// For a read that the mount makes as root on the caller's behalf.
  [[nodiscard]] CallOptions get_root_options() const {
    return {.accounted_uid = fuse_req_ctx(handle)->uid, .job = find_job()};
  }
  [[nodiscard]] std::shared_ptr<const std::string> find_job() const {
    return file_system.jobs.find_job(deadline.caller_thread_id, start_time);
  }

  template <class Call>
  [[nodiscard]] Result<typename Call::Reply> try_call_cluster(Call call, const CallOptions& options) const {
    file_system.aliases.resolve_call(call);
    return call_until_deadline(file_system.client, std::move(call), options);
  }

  /// Frees this thread during the call, and continues the request with the nonblocking
  /// `handler(const Request&, Result<Reply>)`.
  template <class Call, class Handler>
  void call_cluster_async(Call call, CallOptions options, Handler handler) const {
    options.timeout = deadline.get_remaining_time();
    file_system.aliases.resolve_call(call);
    wait_async<typename Call::Reply>(
        [&](auto callback) {
          file_system.client.execute_async(std::move(call), options, std::move(callback));
        },
        std::move(handler));
  }

  /// The same for any call, whose callback it passes to `start`.
  template <class Reply, class Start, class Handler>
  void wait_async(Start start, Handler handler) const {
    RequestLoop& loop = file_system.loop;
    loop.suspend_request();
    auto suspended = std::make_shared<SuspendedCall>();
    suspended->caller_thread_id = deadline.caller_thread_id;
    // A reply wakes the caller, which takes too long for the client's one I/O thread.
    suspended->callback = [*this, handler = std::move(handler)](Result<AnyReply> result) mutable {
      file_system.loop.complete_request(
          [*this, handler = std::move(handler), result = std::move(result)]() mutable {
            run_handler(handler, result ? Result<Reply>{std::get<Reply>(std::move(*result))}
                                        : std::unexpected(std::move(result.error())));
          });
    };
    start([suspended](Result<AnyReply> result) { suspended->complete_call(std::move(result)); });
    loop.watch_call(std::move(suspended));
  }

  template <class Handler, class... Arguments>
  void run_handler(Handler&& handler, Arguments&&... arguments) const {
    const DeadlineScope scope{deadline};
    try {
      std::forward<Handler>(handler)(*this, std::forward<Arguments>(arguments)...);
    } catch (const std::system_error& error) {
      reply_error(error.code().value());
    }
  }

  /// Of the caller of a create, a mknod or a mkdir.
  [[nodiscard]] std::uint32_t get_umask() const { return fuse_req_ctx(handle)->umask; }
  /// Returns the attributes of an inode that this request has created in `parent`, without a further call.
  /// The kernel reports none of them, so the times need not be exact.
  [[nodiscard]] Attributes make_new_attributes(InodeId inode, FileType type, std::uint32_t mode,
                                               InodeId parent) const;
  /// Counts a reference of the kernel, so the result must be sent. Its timeouts are zero: the kernel caches
  /// neither the name nor the attributes.
  [[nodiscard]] fuse_entry_param make_entry(const EntryName& name, Node node) const;

  /// Must precede the reading of the attributes for that reply.
  [[nodiscard]] std::shared_ptr<ForcedReply> start_forced_reply(InodeId inode, ForcedReply::Kind kind) const;
  [[nodiscard]] std::shared_ptr<ForcedReply> find_forced_reply(InodeId inode) const;
  /// Must precede the reply to a getattr or a lookup. If the kernel discards that reply, it checks
  /// permissions against its cached mode, uid and gid. So after they have changed, this waits until it has
  /// the new ones.
  void confirm_ownership(InodeId inode, Duration walk_timeout = InodeRefresher::default_walk_timeout) const;
  [[nodiscard]] bool is_from_refresher() const {
    return file_system.refresher.is_refresh_thread(deadline.caller_thread_id);
  }

  void reply_error(int error_number) const {
    if (BootClock::now() >= deadline.time) file_system.blocked_threads.record_threads();
    if (kind == RequestKind::data && error_number == EAGAIN) error_number = ETIMEDOUT;
    ++file_system.error_counts.at(error_number);
    fuse_reply_err(handle, error_number);
  }
  void reply_ok() const { fuse_reply_err(handle, 0); }
  void reply_entry(const EntryName& name, Node node) const;
  /// For a getattr.
  void reply_attributes(const Attributes& attributes) const;
  /// For a setattr, whose reply the kernel never discards.
  void reply_changed_attributes(const Attributes& attributes) const;
};

/// Returns the value of `st_blocks`.
[[nodiscard]] blkcnt_t count_sectors(std::uint64_t byte_count);
[[nodiscard]] struct stat convert_attributes(const Attributes& attributes, std::uint64_t device_number);
/// Returns the xattrs that the certificate permits to read, sorted by name.
[[nodiscard]] Result<std::vector<Xattr>> read_all_xattrs(const Request& request,
                                                         const Attributes& attributes);
/// The kernel asks again before it reports a size or a time. So this omits a directory's statistics, which
/// need a gather, and causes no call only for the size group, which each close of a written file changes.
[[nodiscard]] inline Stat make_lookup_call(const EntryName& name) {
  return {.location = {name.parent, name.name},
          .groups = Groups::simple,
          .follow = false,
          .optional_groups = Groups::size};
}

/// If the caller is repeating a deferred rename, waits for the clients that delayed it.
void wait_for_deferred_rename(const Request& request);

/// Must precede a reply with `attributes`, which were read before. With `is_applied`, the kernel must not
/// discard it. See PendingUnlinks.
void preserve_link_count(const Request& request, Attributes& attributes, bool is_applied);
/// Replies to a getattr of a regular file.
void reply_with_file_attributes(const Request& request, Attributes attributes);
/// Replies to a getattr with the result of a stat. A removed inode continues as an orphan.
void reply_to_getattr(const Request& request, InodeId inode, const Result<StatReply>& reply);
/// Sends `change` as the caller, or applies it to the orphan. Returns the attributes afterwards.
[[nodiscard]] Attributes change_attributes(const Request& request, InodeId inode,
                                           const AttributeChange& change);

/// Adapts `handler(const Request&, arguments...)` to a member of fuse_lowlevel_ops. The handler must call
/// RequestLoop::prepare_to_block before it blocks.
template <auto Handler, RequestKind Kind = RequestKind::metadata, class... Arguments>
void dispatch_nonblocking(fuse_req_t handle, Arguments... arguments) {
  Request{handle, *static_cast<FileSystem*>(fuse_req_userdata(handle)), Kind}.run_handler(Handler,
                                                                                          arguments...);
}

/// The same for a handler that may block at any point.
template <auto Handler, RequestKind Kind = RequestKind::metadata, class... Arguments>
void dispatch_blocking(fuse_req_t handle, Arguments... arguments) {
  RequestLoop::prepare_to_block();
  dispatch_nonblocking<Handler, Kind>(handle, arguments...);
}

void add_lookup_operations(fuse_lowlevel_ops& operations);
void add_xattr_operations(fuse_lowlevel_ops& operations);
void add_name_operations(fuse_lowlevel_ops& operations);
void add_attribute_operations(fuse_lowlevel_ops& operations);

}  // namespace fieldlock::mount
