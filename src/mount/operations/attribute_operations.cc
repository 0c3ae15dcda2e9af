// The requests that change attributes, and access and statfs.

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>

#include "common/protocol/permissions.h"
#include "mount/caller/caller_state.h"
#include "mount/operations/file_system.h"
#include "mount/operations/quota_usage.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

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
AttributeChange make_change(InodeId inode, const struct stat& values, int fields, bool has_handle) {
  const auto has_field = [&](int field) { return (fields & field) != 0; };
  if (has_field(FUSE_SET_ATTR_SIZE))
    return SetSize{inode, static_cast<std::uint64_t>(values.st_size), /*is_open_for_writing=*/has_handle};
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

/// The kernel removes setgid from a chmod if the caller is not in the group that it has cached, and fchmod
/// asks for no attributes first. The cluster makes that check again. Throws ESTALE if the bit may be lost.
void restore_setgid(const Request& request, InodeId inode, Chmod& chmod) {
  FileSystem& file_system = request.file_system;
  const CallOptions options = request.get_unchecked_options();
  if (!file_system.has_kernel_checks || (chmod.mode & setgid_bit) != 0 ||
      fuse_req_ctx(request.handle)->uid == 0)
    return;
  if (const std::optional<mode_t> mode = find_fchmod_mode(request.deadline.caller_thread_id, inode)) {
    chmod.mode |= *mode & setgid_bit;
    return;
  }
  const auto reported =
      file_system.nodes.access_node(inode, [](Node& node) { return node.attributes.ownership; });
  const Result<StatReply> reply = request.try_call_cluster(Stat{inode, Groups::ownership}, options);
  if (has_status(reply, Status::stale) || !reported ||
      check_result(reply).attributes.ownership->gid == reported->gid)
    return;
  std::ignore = file_system.refresher.refresh_ownership(inode);
  throw_errno(ESTALE);
}

void handle_setattr(const Request& request, fuse_ino_t number, struct stat* values, int fields,
                    fuse_file_info* info) {
  FileSystem& file_system = request.file_system;
  const InodeId inode{number};
  const auto forced_reply = request.start_forced_reply(inode, (fields & FUSE_SET_ATTR_SIZE) != 0
                                                                  ? ForcedReply::Kind::truncation
                                                                  : ForcedReply::Kind::other_setattr);
  const absl::Cleanup end{[&] { forced_reply->record_end(); }};
  AttributeChange change = make_change(inode, *values, fields, /*has_handle=*/info != nullptr);
  if ((fields & FUSE_SET_ATTR_GID) != 0) file_system.nodes.record_gid(values->st_gid);
  if (auto* chmod = std::get_if<Chmod>(&change)) restore_setgid(request, inode, *chmod);
  if (file_system.nodes.access_node(inode, [](Node& node) { return node.attributes.type; }) == FileType::file)
    return file_system.contents->serve_setattr(request, inode, std::move(change), info);
  // The call that times out may follow the change.
  run_after_change([&] { request.reply_changed_attributes(change_attributes(request, inode, change)); });
}

void handle_access(const Request& request, fuse_ino_t inode, int mask) {
  // Without its own permission checks, the kernel sends this request for a chdir.
  request.file_system.dentry_updater.record_chdir();
  const CallOptions options = request.get_caller_options();
  const Result<StatReply> reply = request.try_call_cluster(Stat{InodeId{inode}, Groups::ownership}, options);
  const auto orphan = has_status(reply, Status::stale)
                          ? request.file_system.nodes.find_attributes(InodeId{inode})
                          : std::nullopt;
  const Attributes attributes = orphan ? *orphan : check_result(reply).attributes;
  if (!has_access(options.credentials, attributes.type, *attributes.ownership, mask)) throw_errno(EACCES);
  request.reply_ok();
}

void handle_statfs(const Request& request, fuse_ino_t inode) {
  struct statvfs usage = request.file_system.contents->read_usage();
  CallOptions options = request.get_caller_options();
  // Programs that examine all mounts must not wait out an outage.
  options.timeout = std::min<std::chrono::milliseconds>(options.timeout, 2s);
  if (const Result<QuotaReply> reply = request.try_call_cluster(GetQuota{InodeId{inode}}, options))
    apply_quotas(usage, reply->quotas);
  usage.f_namemax = max_name_bytes;
  fuse_reply_statfs(request.handle, &usage);
}

}  // namespace

Attributes change_attributes(const Request& request, InodeId inode, const AttributeChange& change) {
  FileSystem& file_system = request.file_system;
  CallOptions options = request.get_caller_options();
  options.should_cache_result = true;
  const Result<EmptyReply> result =
      std::visit([&](const auto& call) { return request.try_call_cluster(call, options); }, change);
  if (!has_status(result, Status::stale)) {
    check_result(result);
    const Result<StatReply> reply = request.try_call_cluster(Stat{inode, Groups::simple}, options);
    if (!has_status(reply, Status::stale)) return check_result(reply).attributes;
  }
  return file_system.nodes.access_node(inode, [&](Node& node) {
    mark_as_orphan(node.attributes);
    apply_orphan_change(node.attributes, change, options.credentials);
    return node.attributes;
  });
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.setattr = dispatch_blocking<handle_setattr>;
  operations.access = dispatch_blocking<handle_access>;
  operations.statfs = dispatch_blocking<handle_statfs>;
}

}  // namespace fieldlock::mount
