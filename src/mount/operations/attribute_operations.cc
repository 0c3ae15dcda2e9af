// The requests that change attributes, and access and statfs.

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>

#include "common/protocol/permissions.h"
#include "mount/caller/caller_state.h"
#include "mount/operations/file_system.h"
#include "mount/operations/lock_operations.h"
#include "mount/operations/orphan.h"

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

/// Returns the caller's options, with the gids that the kernel's checks of `change` have shown.
CallOptions get_change_options(const Request& request, InodeId inode, const AttributeChange& change) {
  if (std::holds_alternative<SetSize>(change) || std::holds_alternative<SetTimes>(change))
    return request.get_caller_options({{inode, write_access}});
  CallOptions options = request.get_caller_options();
  if (!request.has_unknown_gids()) return options;
  const auto get_checked_gid = [&] { return request.get_checked_ownership(inode, /*only_gid=*/true).gid; };
  auto& gids = options.credentials.supplementary_gids;
  // The kernel also permits a chown to the group that it has cached.
  const auto* chown = std::get_if<Chown>(&change);
  if (chown != nullptr && chown->gid && chown->gid != options.credentials.gid &&
      chown->gid != get_checked_gid())
    gids.push_back(*chown->gid);
  // The kernel has removed this bit from the chmod of a caller that is not in the group.
  const auto* chmod = std::get_if<Chmod>(&change);
  if (chmod != nullptr && (chmod->mode & setgid_bit) != 0) {
    const auto ownership = request.find_kernel_ownership(inode);
    if (!ownership || ownership->gid != options.credentials.gid) gids.push_back(get_checked_gid());
  }
  options.credentials = request.file_system.client.get_effective_credentials(std::move(options.credentials));
  return options;
}

/// Returns the attributes after `change`.
Attributes apply_change(const Request& request, InodeId inode, const AttributeChange& change,
                        const fuse_file_info& info) {
  FileSystem& file_system = request.file_system;
  const auto file = std::holds_alternative<SetSize>(change) ? file_system.acquire_file(inode)
                                                            : file_system.open_files.find_file(inode);
  const CallOptions options = get_change_options(request, inode, change);
  if (file) {
    // The open file would take this request for the kernel's removal of setuid before a write.
    if (const auto* chown = std::get_if<Chown>(&change); chown != nullptr && !chown->uid && !chown->gid) {
      const pid_t thread_id = request.deadline.caller_thread_id;
      if (is_in_chown(thread_id) &&
          has_status(request.try_call_cluster(*chown, options), Status::not_permitted))
        throw_errno(EPERM);
      // A local file system checks the size before that removal.
      if (const auto allocation = find_allocation(thread_id)) file_system.store.check_allocation(*allocation);
    }
    Attributes attributes;
    const auto change_file = [&] {
      attributes =
          file->change_attributes(change, options, [&] { return get_file_lock_fence(request, inode, info); });
    };
    std::holds_alternative<SetSize>(change) ? run_truncation(request, inode, change_file) : change_file();
    file_system.retain_orphan(inode, file);
    return attributes;
  }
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

/// After a failed direct write, fuse_direct_IO truncates the file to the size that the kernel last saw, and
/// ignores the error. That would remove what other mounts have appended since. The request equals an
/// ftruncate's. `probe` is the caller's, if it has one.
bool may_be_write_rollback(const Request& request, InodeId inode, const FileHandle& handle,
                           std::uint64_t size, const std::optional<CapabilityProbe>& probe) {
  const SizeMatch match = request.file_system.nodes.access_node(
      inode, [&](Node& node) { return node.kernel_size.match_offset(size); });
  if (match == SizeMatch::impossible) return false;
  if (const auto is_ftruncate = check_ftruncate_call(request.deadline.caller_thread_id))
    return !*is_ftruncate;
  if (probe && size < probe->min_size) return false;
  if (handle.may_write_directly) return true;
  // No request shows an O_DIRECT that fcntl has set, until a write with it reaches the mount.
  const std::uint64_t unpadded_size = request.file_system.nodes.access_node(
      inode, [](Node& node) { return node.kernel_size.get_unpadded_size(); });
  return unpadded_size <= size &&
         size <= handle.file->read_attributes(request.get_unchecked_options()).size->size;
}

/// Changes no size, so it cannot undo a concurrent append. Throws ESTALE unless the file has `size`.
void reply_without_truncation(const Request& request, InodeId inode, const fuse_file_info& info,
                              std::uint64_t size) {
  const FileHandle& handle = request.file_system.file_handles.get_handle(info.fh);
  OpenFile& file = *handle.file;
  if (file.read_attributes(request.get_unchecked_options()).size->size != size) throw_errno(ESTALE);
  if (file.has_privileges_to_clear(request.get_unchecked_options()))
    file.clear_privileges(request.get_caller_options());
  // An empty write sets the mtime, as the ftruncate would.
  if (!handle.may_write_directly)
    std::ignore = file.write_bytes({}, [&] { check_file_locks(request, inode, info); });
  run_after_change([&] {
    request.reply_changed_attributes(file.read_attributes(request.get_unchecked_options()),
                                     /*is_truncation=*/true);
  });
}

/// The kernel removes setgid from a chmod if the caller is not in the group that it has cached, and fchmod
/// asks for no attributes first. The cluster makes that check again. Throws ESTALE if the bit may be lost.
void restore_setgid(const Request& request, InodeId inode, Chmod& chmod) {
  FileSystem& file_system = request.file_system;
  const CallOptions options = request.get_unchecked_options();
  // The cluster would remove the bit if the file's current group is not among the caller's known gids.
  if (!file_system.has_kernel_checks || ((chmod.mode & setgid_bit) != 0 && !request.has_unknown_gids()) ||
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
  std::ignore = request.refresh_locked_ownership(inode);
  throw_errno(ESTALE);
}

void handle_setattr(const Request& request, fuse_ino_t number, struct stat* values, int fields,
                    fuse_file_info* info) {
  FileSystem& file_system = request.file_system;
  const InodeId inode{number};
  if ((fields & FUSE_SET_ATTR_ATIME) != 0 && request.is_from_refresher()) {  // See send_lock_probe.
    std::ignore = request.refresh_locked_ownership(inode);
    return request.reply_error(ECANCELED);
  }
  const auto forced_reply = request.start_forced_reply(inode, (fields & FUSE_SET_ATTR_SIZE) != 0
                                                                  ? ForcedReply::Kind::truncation
                                                                  : ForcedReply::Kind::other_setattr);
  const absl::Cleanup end{[&] { forced_reply->record_end(); }};
  const auto probe = file_system.nodes.access_node(
      inode, [&](Node& node) { return node.take_capability_probe(request.deadline.caller_thread_id); });
  if (const auto file = file_system.open_files.find_file(inode))
    file->get_write_gate().end_request(request.deadline.caller_thread_id, /*may_continue=*/false);
  if (request.is_from_refresher()) {
    return request.reply_changed_attributes(
        file_system.acquire_file(inode)->read_attributes(request.get_unchecked_options()),
        /*is_truncation=*/false);
  }
  const bool is_open_for_writing = info != nullptr && (fields & FUSE_SET_ATTR_SIZE) != 0 &&
                                   file_system.file_handles.get_handle(info->fh).mode.is_writable;
  const fuse_file_info lock_info = info != nullptr ? *info : fuse_file_info{};
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) check_file_locks(request, inode, lock_info);
  if (is_open_for_writing) {
    const FileHandle& handle = file_system.file_handles.get_handle(info->fh);
    if (may_be_write_rollback(request, inode, handle, values->st_size, probe))
      return reply_without_truncation(request, inode, *info, values->st_size);
  }
  AttributeChange change = make_change(inode, *values, fields, is_open_for_writing);
  if ((fields & FUSE_SET_ATTR_GID) != 0) file_system.nodes.record_gid(values->st_gid);
  if (auto* chmod = std::get_if<Chmod>(&change)) restore_setgid(request, inode, *chmod);
  // A later writeback of an earlier store would replace the mtime.
  if (const auto file = file_system.open_files.find_file(inode);
      std::holds_alternative<SetTimes>(change) && file && file->may_have_dirty_pages()) {
    file_system.invalidate_pages(inode, 0, 0);
  }
  // The call that times out may follow the change.
  run_after_change([&] {
    request.reply_changed_attributes(apply_change(request, inode, change, lock_info),
                                     std::holds_alternative<SetSize>(change));
  });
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

void handle_statfs(const Request& request, fuse_ino_t /*inode*/) {
  struct statvfs usage = request.file_system.store.get_usage();
  usage.f_namemax = max_name_bytes;
  fuse_reply_statfs(request.handle, &usage);
}

}  // namespace

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.setattr = dispatch_blocking<handle_setattr>;
  operations.access = dispatch_blocking<handle_access>;
  operations.statfs = dispatch_blocking<handle_statfs>;
}

}  // namespace fieldlock::mount
