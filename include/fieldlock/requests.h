#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "fieldlock/file_lock_types.h"
#include "fieldlock/quota_types.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// Names an inode as the *at system calls do: by absolute path, by handle, or by a path relative to a handle.
struct Location {
  InodeId base{};    ///< Zero without a handle; `path` must then be absolute.
  std::string path;  ///< Empty: `base` itself.

  Location() = default;
  template <std::convertible_to<std::string_view> Path>
  Location(const Path& absolute_path)
      : path(absolute_path) {}                // NOLINT(*-explicit-*,*-array-to-pointer-decay)
  Location(InodeId handle) : base(handle) {}  // NOLINT(*-explicit-*)
  Location(InodeId directory, std::string relative_path) : base(directory), path(std::move(relative_path)) {}
};

// In a reply, `is_cached` is true when the call sent no message.

struct EmptyReply {};
struct InodeReply {
  InodeId inode{};
};
struct StatReply {
  Attributes attributes;
  bool is_cached = false;
  std::uint64_t device_number = 0;  ///< Of a device, as st_rdev.
};
struct AccessReply {
  bool is_cached = false;
};
struct TotalsReply {
  RecursiveTotals totals;
};
struct GetXattrReply {
  std::string value;
  bool is_cached = false;
};
struct ListXattrReply {
  std::vector<std::string> names;
  bool is_cached = false;
};
struct ReadlinkReply {
  std::string target;
  bool is_cached = false;
};
struct ListReply {
  std::vector<DirectoryEntry> entries;
  std::optional<std::string> cursor;  ///< Printable ASCII. Absent at the end.
};
struct LockReply {
  FencingToken token{};
  InodeId inode{};  ///< The locked inode, whatever its path names later.
};
struct QuotaReply {
  std::vector<Quota> quotas;
};
struct UsageReply {
  // Those with the most bytes come first.
  std::vector<OwnerUsage> users;
  std::vector<OwnerUsage> groups;
  bool is_counting = false;  ///< After an upgrade or a restore: the counts lack some inodes.
};
struct LocateReply {
  std::uint32_t server = 0;                     ///< The inode's authority.
  std::vector<std::uint32_t> fragment_servers;  ///< For a directory, one id per fragment.
};

/// Creates an empty regular file, a FIFO, a socket or a device node, exclusively.
struct Create {
  using Reply = InodeReply;
  Location location;
  std::uint32_t mode = 0644;
  FileType type = FileType::file;
  std::uint64_t device_number = 0;  ///< Of a device, which only root may create.
  FileCreation file_creation = FileCreation::plain;
  std::uint32_t umask = 0;  ///< Removed from `mode`, unless the directory has a default ACL.
  /// For `fieldlock import`: unless it is 0, the inode gets a pending ImportRecord, and only the owner's mode
  /// bits.
  std::uint64_t source_tag = 0;
};
struct Mkdir {
  using Reply = InodeReply;
  Location location;
  std::uint32_t mode = 0755;
  std::uint32_t fragment_count = 0;  ///< A power of two. 0: the least that covers server_count.
  std::uint32_t server_count = 0;    ///< 0: as many as fragment_count and the cluster allow.
  std::uint32_t umask = 0;           ///< As in Create.
  std::uint64_t source_tag = 0;      ///< As in Create.
};
struct Symlink {
  using Reply = InodeReply;
  Location location;
  std::string target;
  std::uint64_t source_tag = 0;  ///< As in Create.
};
/// Creates a regular file with its name, attributes and bytes in one commit, in place of any non-directory.
struct PublishFile {
  using Reply = InodeReply;
  Location location;
  std::string bytes{};        ///< At most max_published_bytes. Any need a cluster with a content store.
  std::uint64_t size = 0;     ///< If it exceeds the length of `bytes`, a hole follows them.
  std::uint32_t mode = 0644;  ///< No umask applies.
  // By default, these are as after a create. The ids need the permission of a chown.
  std::optional<std::uint32_t> uid{};
  std::optional<std::uint32_t> gid{};
  std::optional<std::int64_t> mtime_ns{};
  std::vector<Xattr> xattrs{};
  bool no_replace = false;       ///< An existing name gives Status::exists.
  std::uint64_t source_tag = 0;  ///< As in Create.
};
struct Stat {
  using Reply = StatReply;
  Location location;
  Groups groups = Groups::all;
  bool follow = true;
  /// The same stat will follow soon. The answer is then cached for a short time, even if the file is rarely
  /// read.
  bool is_prefetch = false;
  /// The reply omits these of `groups` if the cache has all the others.
  Groups optional_groups = Groups::none;
  /// Delays every change of the path's names by up to 250 ms, so that a call that follows finds the same
  /// inode.
  bool reserves_names = false;
};
struct Access {
  using Reply = AccessReply;
  Location location;
  std::uint32_t mask = 0;  ///< Sum of 4 (read), 2 (write) and 1 (execute); 0 checks existence.
};
struct Totals {
  using Reply = TotalsReply;
  Location location;
};
struct Chmod {
  using Reply = EmptyReply;
  Location location;
  std::uint32_t mode = 0;
};
/// Replaces an ACL, as `setfacl --set` does. An access ACL also sets the mode. A Stat of Groups::ownership
/// reads both ACLs.
struct SetAcl {
  using Reply = EmptyReply;
  Location location;
  /// In any order. A missing mask is the union of the entries that it limits. Empty: the ACL is removed, and
  /// the mode stays.
  Acl acl;
  AclKind kind = AclKind::access;
};
struct Chown {
  using Reply = EmptyReply;
  Location location;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  bool follow = true;
};
struct SetSize {
  using Reply = EmptyReply;
  Location location;
  std::uint64_t size = 0;
  /// The caller checked write permission when it opened the file, as for ftruncate. Needs a handle.
  bool is_open_for_writing = false;
  /// For `fieldlock data-directory freeze`: `size` is the length of a content file that a dead mount has
  /// written, and this is its mtime. Status::lock_lost means that the file has no such writes.
  std::optional<std::int64_t> recovered_mtime_ns{};
};
struct SetTimes {
  using Reply = EmptyReply;
  Location location;
  TimeUpdate atime;
  TimeUpdate mtime;
  bool follow = true;
};
struct SetXattr {
  using Reply = EmptyReply;
  Location location;
  std::string name;
  std::string value;
  XattrCondition condition = XattrCondition::any;
};
struct GetXattr {
  using Reply = GetXattrReply;
  Location location;
  std::string name;
};
struct RemoveXattr {
  using Reply = EmptyReply;
  Location location;
  std::string name;
};
struct ListXattr {
  using Reply = ListXattrReply;
  Location location;
};
struct Unlink {
  using Reply = EmptyReply;
  Location location;
  /// A call that would remove another file, or one that has changed since, fails with Status::lock_lost.
  std::optional<UnlinkCondition> condition{};
};
struct Rmdir {
  using Reply = EmptyReply;
  Location location;
  /// For mounts: unless it is zero, a call that would remove another directory fails with Status::lock_lost.
  InodeId expected_inode{};
};
struct Readlink {
  using Reply = ReadlinkReply;
  Location location;
};
struct Rename {
  using Reply = EmptyReply;
  Location location;
  Location new_location;
  bool no_replace = false;
  RecallPolicy recall_policy = RecallPolicy::wait;
  bool should_exchange = false;  ///< Swaps two existing names, as RENAME_EXCHANGE does.
  /// For mounts: unless it is zero, a call that would succeed without replacing this inode fails with
  /// Status::lock_lost. An exchange ignores it.
  InodeId expected_target{};
};
/// Adds the name `new_location` to the inode at `location`. A symlink at `location` is not followed.
struct Link {
  using Reply = EmptyReply;
  Location location;
  Location new_location;
  bool should_replace = false;  ///< An existing non-directory at `new_location` is replaced, atomically.
};
struct List {
  using Reply = ListReply;
  Location location;
  std::string cursor;          ///< Empty: the start.
  std::uint32_t limit = 1000;  ///< Values above max_list_entry_count count as that limit.
  Groups groups = Groups::none;
  /// The caller checked read permission when it opened the directory. It has no effect with `groups`.
  bool is_open = false;
};
/// Identifies one acquisition of an explicit lock. Client::make_lock_scope returns a new one.
enum class LockScope : std::uint64_t {};
/// Takes an explicit lock on simple groups, which fences the session's later writes to them. Without `scope`,
/// it replaces the session's other locks without one on these groups.
struct Lock {
  using Reply = LockReply;
  Location location;
  Groups groups = Groups::simple;
  bool is_exclusive = true;
  /// For ScopedLock and bindings: the lock replaces no other, and only an Unlock with this scope releases it.
  /// A lock that a resend acquires has no scope.
  LockScope scope{};
};
/// Without `scope`, it releases `groups` of the locks without one that the session has when the call begins.
struct Unlock {
  using Reply = EmptyReply;
  Location location;
  Groups groups = Groups::simple;
  /// Ends this scope at once, also if its Lock is still in flight; `location` and `groups` are ignored. After
  /// Status::unknown the session continues to release the lock by itself.
  LockScope scope{};
};
/// Creates or changes the quota of a directory, and returns when the servers enforce it. Only root may. The
/// servers continue to count a large tree after the timeout.
struct SetQuota {
  using Reply = EmptyReply;
  Location location;
  // An absent limit stays as it is. See no_quota_limit.
  std::optional<std::uint64_t> file_limit{};
  std::optional<std::uint64_t> byte_limit{};
};
/// Succeeds also if the directory has no quota. Only root may.
struct RemoveQuota {
  using Reply = EmptyReply;
  Location location;
};
/// Returns the quotas that apply to a directory, or to the directory of a file, from the innermost on.
struct GetQuota {
  using Reply = QuotaReply;
  Location location;
};
/// Returns the quotas of a directory and of all beneath it, sorted by path. Only root may.
struct ListQuotas {
  using Reply = QuotaReply;
  Location location{"/"};
};
/// Returns the usage of the whole namespace by owner. Any caller but root gets only its own ids.
struct GetUsage {
  using Reply = UsageReply;
  Location location{"/"};  ///< Must be the root directory.
};
struct Locate {
  using Reply = LocateReply;
  Location location;
};
/// Returns once `location` exists. Its ancestors may be missing at first. It fails with Status::not_found if
/// CallOptions::timeout passes, and can miss a name that is removed again at once.
struct Wait {
  using Reply = EmptyReply;
  Location location;
  bool follow = true;  ///< For a symlink, its target must exist.
};

/// For `fieldlock import`: sets `attributes` in one step, and ends the inode's pending state. Unless the
/// caller has created the inode with `source_tag`, and it is still pending and private, the call fails with
/// Status::exists. A symlink at `location` is not followed.
struct FinishImport {
  using Reply = EmptyReply;
  Location location;
  std::uint64_t source_tag = 0;
  ImportedAttributes attributes;
};

using AnyRequest = std::variant<Create, Mkdir, Symlink, Stat, Access, Totals, Chmod, Chown, SetSize, SetTimes,
                                SetXattr, GetXattr, RemoveXattr, ListXattr, Unlink, Rmdir, Readlink, Rename,
                                Link, List, Lock, Unlock, SetQuota, RemoveQuota, GetQuota, ListQuotas,
                                GetUsage, Locate, SetAcl, FinishImport, Wait, PublishFile>;
using AnyReply =
    std::variant<EmptyReply, InodeReply, StatReply, AccessReply, TotalsReply, GetXattrReply, ListXattrReply,
                 ReadlinkReply, ListReply, LockReply, QuotaReply, UsageReply, LocateReply>;

}  // namespace fieldlock
