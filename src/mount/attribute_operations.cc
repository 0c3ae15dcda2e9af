// The requests that read or change attributes and xattrs.

#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <limits>

#include "common/protocol/permissions.h"
#include "mount/file_system.h"

namespace fieldlock::mount {
namespace {

/// The kernel asks for this xattr before every write. The mount is nosuid, so it would have no effect, and
/// refusing it saves a call per write.
constexpr std::string_view capability_xattr_name = "security.capability";

struct TotalXattr {
  std::string_view name;
  std::uint64_t RecursiveTotals::* member;
};
constexpr std::array<TotalXattr, 3> total_xattrs{{
    {"fieldlock.recursive_file_count", &RecursiveTotals::file_count},
    {"fieldlock.recursive_subdirectory_count", &RecursiveTotals::subdirectory_count},
    {"fieldlock.recursive_byte_count", &RecursiveTotals::byte_count},
}};

/// Like a local file system, clamps a time to the range that it can store.
TimeUpdate make_time_update(bool is_set, bool is_now, timespec time) {
  if (is_now) return {TimeUpdate::Kind::now};
  if (!is_set) return {};
  constexpr std::int64_t max_seconds = (std::numeric_limits<std::int64_t>::max() / std::nano::den) - 1;
  return {TimeUpdate::Kind::value,
          (std::clamp(time.tv_sec, -max_seconds, max_seconds) * std::nano::den) + time.tv_nsec};
}

/// One request comes from one system call. The kernel adds the side effects of truncate and chown (mtime,
/// setuid bits) as further fields, which the cluster derives itself.
AttributeChange make_change(InodeId inode, const struct stat& values, int fields, bool is_open_for_writing) {
  const auto has_field = [&](int field) { return (fields & field) != 0; };
  if (has_field(FUSE_SET_ATTR_SIZE))
    return SetSize{inode, static_cast<std::uint64_t>(values.st_size), is_open_for_writing};
  Chown chown{inode, {}, {}, /*follow=*/false};
  if (has_field(FUSE_SET_ATTR_UID)) chown.uid = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) chown.gid = values.st_gid;
  if (chown.uid || chown.gid) return chown;
  if (has_field(FUSE_SET_ATTR_MODE)) return Chmod{inode, values.st_mode & permission_bits};
  if (!has_field(FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME)) return chown;
  return SetTimes{
      inode,
      make_time_update(has_field(FUSE_SET_ATTR_ATIME), has_field(FUSE_SET_ATTR_ATIME_NOW), values.st_atim),
      make_time_update(has_field(FUSE_SET_ATTR_MTIME), has_field(FUSE_SET_ATTR_MTIME_NOW), values.st_mtim),
      /*follow=*/false};
}

void handle_getattr(const Request& request, fuse_ino_t number, fuse_file_info* /*info*/) {
  const InodeId inode{number};
  const CallOptions options = request.get_unchecked_options();
  if (const auto file = request.file_system.open_files.find_file(inode))
    return request.reply_attributes(file->read_attributes(options));
  request.call_cluster_async(Stat{inode, Groups::all}, options,
                             [](const Request& completed, Result<StatReply> reply) {
                               completed.reply_attributes(check_result(std::move(reply)).attributes);
                             });
}

/// Returns the attributes after `change`.
Attributes apply_change(const Request& request, InodeId inode, const AttributeChange& change) {
  FileSystem& file_system = request.file_system;
  const auto file = std::holds_alternative<SetSize>(change) ? file_system.open_files.acquire_file(inode)
                                                            : file_system.open_files.find_file(inode);
  const CallOptions options = request.get_caller_options();
  if (file) {
    file->change_attributes(change, options);
    return file->read_attributes(options);
  }
  std::visit([&](const auto& call) { check_result(request.try_call_cluster(call, options)); }, change);
  return check_result(request.try_call_cluster(Stat{inode, Groups::simple}, options)).attributes;
}

void handle_setattr(const Request& request, fuse_ino_t number, struct stat* values, int fields,
                    fuse_file_info* info) {
  FileSystem& file_system = request.file_system;
  const InodeId inode{number};
  const bool is_open_for_writing = info != nullptr && (fields & FUSE_SET_ATTR_SIZE) != 0 &&
                                   file_system.file_handles.get_handle(info->fh).is_writable;
  const AttributeChange change = make_change(inode, *values, fields, is_open_for_writing);
  try {
    request.reply_attributes(apply_change(request, inode, change));
  } catch (const std::system_error& error) {
    // EAGAIN promises that nothing happened, but the call that timed out may have followed the change.
    throw_errno(error.code().value() == EAGAIN ? ETIMEDOUT : error.code().value());
  }
}

void handle_access(const Request& request, fuse_ino_t inode, int mask) {
  request.call_cluster(Access{InodeId{inode}, static_cast<std::uint32_t>(mask)});
  request.reply_ok();
}

void handle_statfs(const Request& request, fuse_ino_t /*inode*/) {
  struct statvfs usage = request.file_system.store.get_usage();
  usage.f_namemax = max_name_bytes;
  fuse_reply_statfs(request.handle, &usage);
}

/// A `max_bytes` of 0 asks for the size.
void reply_xattr_bytes(const Request& request, std::string_view bytes, std::size_t max_bytes) {
  if (max_bytes == 0) {
    fuse_reply_xattr(request.handle, bytes.size());
  } else if (bytes.size() > max_bytes) {
    throw_errno(ERANGE);
  } else {
    fuse_reply_buf(request.handle, bytes.data(), bytes.size());
  }
}

void handle_getxattr(const Request& request, fuse_ino_t inode, const char* name, std::size_t max_bytes) {
  if (name == capability_xattr_name) {
    fuse_reply_err(request.handle, ENODATA);
    return;
  }
  RequestLoop::prepare_to_block();
  const auto* total = std::ranges::find(total_xattrs, name, &TotalXattr::name);
  if (total == total_xattrs.end())
    return reply_xattr_bytes(request, request.call_cluster(GetXattr{InodeId{inode}, name}).value, max_bytes);
  const Result<TotalsReply> reply =
      request.try_call_cluster(Totals{InodeId{inode}}, request.get_unchecked_options());
  if (has_status(reply, Status::not_directory)) throw_errno(ENODATA);
  reply_xattr_bytes(request, std::to_string(check_result(reply).totals.*total->member), max_bytes);
}

// The totals are not listed, so that tar and rsync do not try to copy them.
void handle_listxattr(const Request& request, fuse_ino_t inode, std::size_t max_bytes) {
  std::string bytes;
  for (const std::string& name : request.call_cluster(ListXattr{InodeId{inode}}).names) {
    if (name != capability_xattr_name) bytes.append(name).push_back('\0');
  }
  reply_xattr_bytes(request, bytes, max_bytes);
}

// The cluster refuses "system." names, which include the POSIX ACLs.
void handle_setxattr(const Request& request, fuse_ino_t inode, const char* name, const char* value,
                     std::size_t value_bytes, int flags) {
  if (name == capability_xattr_name) throw_errno(EOPNOTSUPP);
  XattrCondition condition = XattrCondition::any;
  if (flags == XATTR_CREATE) {
    condition = XattrCondition::create;
  } else if (flags == XATTR_REPLACE) {
    condition = XattrCondition::replace;
  } else if (flags != 0) {
    throw_errno(EINVAL);
  }
  request.call_cluster(SetXattr{InodeId{inode}, name, {value, value_bytes}, condition});
  request.reply_ok();
}

void handle_removexattr(const Request& request, fuse_ino_t inode, const char* name) {
  request.call_cluster(RemoveXattr{InodeId{inode}, name});
  request.reply_ok();
}

}  // namespace

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = dispatch_nonblocking<handle_getattr>;
  operations.setattr = dispatch_blocking<handle_setattr>;
  operations.access = dispatch_blocking<handle_access>;
  operations.statfs = dispatch_blocking<handle_statfs>;
  operations.getxattr = dispatch_nonblocking<handle_getxattr>;
  operations.listxattr = dispatch_blocking<handle_listxattr>;
  operations.setxattr = dispatch_blocking<handle_setxattr>;
  operations.removexattr = dispatch_blocking<handle_removexattr>;
}

}  // namespace fieldlock::mount
