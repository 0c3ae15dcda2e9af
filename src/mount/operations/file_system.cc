#include "mount/operations/file_system.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "common/base/clock.h"
#include "common/base/stat_numbers.h"
#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"
#include "mount/caller/caller_state.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

/// Programs size their buffers by st_blksize, and each write is a request.
constexpr blksize_t preferred_io_bytes = 128 * 1024;

timespec convert_time(std::int64_t time_ns) {
  const std::chrono::nanoseconds time{time_ns};
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const std::chrono::nanoseconds remainder = time % 1s;
  return {.tv_sec = seconds.count(), .tv_nsec = (remainder < 0s ? remainder + 1s : remainder).count()};
}

/// That is so after `unshare --map-root-user`.
bool has_only_one_uid() {
  std::ifstream map{"/proc/self/uid_map"};
  std::uint64_t uid_count = 0;
  for (std::uint64_t inner_uid = 0, outer_uid = 0, length = 0; map >> inner_uid >> outer_uid >> length;)
    uid_count += length;
  return uid_count == 1;
}

}  // namespace

blkcnt_t count_sectors(std::uint64_t byte_count) {
  constexpr std::uint64_t sector_bytes = 512;
  return static_cast<blkcnt_t>((byte_count + sector_bytes - 1) / sector_bytes);
}

struct stat convert_attributes(const Attributes& attributes, std::uint64_t device_number) {
  struct stat status{};
  status.st_rdev = device_number;
  status.st_ino = to_stat_number(attributes.inode);
  status.st_mode = get_type_bits(attributes.type) | attributes.ownership->mode;
  status.st_uid = attributes.ownership->uid;
  status.st_gid = attributes.ownership->gid;
  status.st_nlink = attributes.link->link_count;
  status.st_blksize = preferred_io_bytes;
  status.st_ctim = convert_time(attributes.get_ctime_ns());
  if (const auto& group = attributes.size) {
    status.st_size = static_cast<off_t>(group->size);
    status.st_blocks =
        count_sectors(attributes.type == FileType::file ? group->summary.allocated_bytes : group->size);
    status.st_mtim = convert_time(group->mtime_ns);
    status.st_atim = convert_time(group->atime_ns);
  }
  if (const auto& group = attributes.dirstat) {
    status.st_size = static_cast<off_t>(group->file_count + group->subdirectory_count);
    if (status.st_nlink != 0) status.st_nlink = 2 + group->subdirectory_count;
    status.st_mtim = convert_time(group->mtime_ns);
    status.st_atim = convert_time(group->atime_ns);
  }
  return status;
}

// A user's certificate replaces every uid, so the kernel would check another user than the cluster.
bool FileSystem::serves_several_users() const {
  return ::geteuid() == 0 && !has_only_one_uid() &&
         client.get_effective_credentials({.uid = 1}).uid != client.get_effective_credentials({.uid = 2}).uid;
}

void FileSystem::invalidate_pages(InodeId inode, off_t offset, off_t length) {
  const RequestLoop::NestedWait wait;  // For the read or the writeback of a page.
  fuse_lowlevel_notify_inval_inode(loop.get_session(), to_node_id(inode), offset, length);
}

bool FileSystem::prune_dentries(InodeId inode) {
  // FUSE_NOTIFY_PRUNE and fuse_notify_prune_out, which libfuse 3.14 lacks.
  constexpr std::int32_t prune_code = 9;
  struct PruneNotification {
    fuse_out_header header{.len = sizeof(PruneNotification), .error = prune_code};
    std::uint32_t node_count = 1;
    std::uint32_t padding = 0;
    std::uint64_t spare = 0;
    InodeId node{};
  };
  const PruneNotification notification{.node = inode};
  return ::write(fuse_session_fd(loop.get_session()), &notification, sizeof notification) >= 0;
}

CallOptions Request::get_unchecked_options() const {
  const fuse_ctx& caller = *fuse_req_ctx(handle);
  return {.credentials = file_system.client.get_effective_credentials({.uid = caller.uid, .gid = caller.gid}),
          .timeout = get_timeout(),
          .job = find_job()};
}

CallOptions Request::get_caller_options() const {
  CallOptions options = get_unchecked_options();
  for (const LockOwners::Owner& owner : file_system.lock_owners.list_fenced_owners(deadline.caller_thread_id))
    options.lock_fences.push_back(*owner.fence);
  if (is_root(options.credentials)) return options;
  auto& gids = options.credentials.supplementary_gids;
  gids = read_supplementary_gids(deadline.caller_thread_id);
  // The kernel has looked up each inode that a call depends on.
  if (gids.size() > max_supplementary_gid_count) file_system.nodes.retain_recorded_gids(gids);
  if (gids.size() > max_supplementary_gid_count) throw_errno(EINVAL);
  options.credentials = file_system.client.get_effective_credentials(std::move(options.credentials));
  return options;
}

Attributes Request::make_new_attributes(InodeId inode, FileType type, std::uint32_t mode,
                                        InodeId parent) const {
  const Credentials caller = get_unchecked_options().credentials;
  const std::int64_t time_ns = read_wall_time_ns();
  const auto directory =
      file_system.nodes.access_node(parent, [](Node& node) { return node.attributes.ownership; });
  OwnershipGroup ownership = make_new_ownership(caller, directory.value_or(OwnershipGroup{}), type, mode,
                                                type == FileType::symlink ? 0 : get_umask());
  ownership.ctime_ns = time_ns;
  Attributes attributes{.inode = inode,
                        .type = type,
                        .ownership = std::move(ownership),
                        .link = LinkGroup{.link_count = 1, .parent = parent},
                        .xattr = XattrGroup{}};
  if (type != FileType::directory) attributes.size = {.mtime_ns = time_ns, .atime_ns = time_ns};
  return attributes;
}

fuse_entry_param Request::make_entry(const EntryName& name, Node node) const {
  fuse_entry_param entry{.ino = std::to_underlying(node.attributes.inode),
                         .attr = convert_attributes(node.attributes, node.device_number)};
  file_system.nodes.add_reference(std::move(node));
  // The refresher's lookups do not resolve the name in the cluster.
  const TimePoint name_time = is_from_refresher() ? TimePoint{} : start_time;
  if (S_ISDIR(entry.attr.st_mode) || S_ISLNK(entry.attr.st_mode)) {
    file_system.file_names.erase_name(name, name_time);
  } else {
    file_system.file_names.add_reference(InodeId{entry.ino}, name, name_time);
  }
  file_system.contents->record_entry(*this, entry);
  return entry;
}

std::shared_ptr<ForcedReply> Request::start_forced_reply(InodeId inode, ForcedReply::Kind kind) const {
  const auto reply = std::make_shared<ForcedReply>(kind, deadline.caller_thread_id);
  return file_system.nodes.access_node(inode, [&](Node& node) { return node.forced_reply = reply; });
}

std::shared_ptr<ForcedReply> Request::find_forced_reply(InodeId inode) const {
  return file_system.nodes.access_node(inode, [](Node& node) { return node.forced_reply; });
}

void Request::confirm_ownership(InodeId inode, Duration walk_timeout) const {
  if (!file_system.has_kernel_checks) return;
  const std::optional<std::uint64_t> version = file_system.nodes.find_unconfirmed_version(inode);
  if (version && !is_from_refresher()) {
    // It may have an earlier ownership.
    if (const auto reply = find_forced_reply(inode)) reply->wait_until_applied(deadline.caller_thread_id);
    if (file_system.refresher.refresh_ownership(inode, walk_timeout))
      file_system.nodes.confirm_version(inode, *version);
  }
}

void Request::reply_entry(const EntryName& name, Node node) const {
  const fuse_entry_param entry = make_entry(name, std::move(node));
  fuse_reply_entry(handle, &entry);
}

void Request::reply_attributes(const Attributes& attributes) const {
  const struct stat status = convert_attributes(attributes, file_system.nodes.record_attributes(attributes));
  confirm_ownership(attributes.inode);
  fuse_reply_attr(handle, &status, /*attr_timeout=*/0);
}

void Request::reply_changed_attributes(const Attributes& attributes) const {
  const struct stat status = convert_attributes(attributes, file_system.nodes.record_attributes(attributes));
  fuse_reply_attr(handle, &status, /*attr_timeout=*/0);
}

}  // namespace fieldlock::mount
