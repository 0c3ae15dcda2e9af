#include "mount/operations/file_system.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "common/base/clock.h"
#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"
#include "mount/caller/caller_state.h"
#include "mount/directory_path/size_growth.h"
#include "mount/directory_path/wal_index.h"

namespace fieldlock::mount {
namespace {

static_assert(std::to_underlying(root_inode) == FUSE_ROOT_ID);

/// With fewer creates in flight, a mount keeps to one connection. Each directory has one at most.
constexpr std::size_t min_spread_create_count = 6;
constexpr std::uint64_t sector_bytes = 512;
/// Programs size their buffers by st_blksize, and each write is a request.
constexpr blksize_t preferred_io_bytes = 128 * 1024;

timespec convert_time(std::int64_t time_ns) {
  const std::chrono::nanoseconds time{time_ns};
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const std::chrono::nanoseconds remainder = time % 1s;
  return {.tv_sec = seconds.count(), .tv_nsec = (remainder < 0s ? remainder + 1s : remainder).count()};
}

/// Returns the size for the reply to a lookup or a getattr of a regular file.
off_t prepare_size(const Request& request, const Attributes& attributes, bool is_lookup) {
  if (request.is_from_refresher())
    return static_cast<off_t>(
        select_refresher_size(request, attributes.inode, attributes.size->size, is_lookup));
  const auto file = request.file_system.open_files.find_file(attributes.inode);
  if (file && file->has_handles())
    prepare_size_reply(request, *file, attributes.inode, attributes.size->size);
  return static_cast<off_t>(attributes.size->size);
}

}  // namespace

struct stat convert_attributes(const Attributes& attributes, std::uint64_t device_number) {
  struct stat status{};
  status.st_rdev = device_number;
  status.st_ino = std::to_underlying(attributes.inode);
  status.st_mode = get_type_bits(attributes.type) | attributes.ownership->mode;
  status.st_uid = attributes.ownership->uid;
  status.st_gid = attributes.ownership->gid;
  status.st_nlink = attributes.link->link_count;
  status.st_blksize = preferred_io_bytes;
  status.st_ctim = convert_time(attributes.get_ctime_ns());
  if (const auto& group = attributes.size) {
    status.st_size = static_cast<off_t>(group->size);
    status.st_blocks = static_cast<blkcnt_t>((group->size + sector_bytes - 1) / sector_bytes);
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

OpenFileTable::Reference FileSystem::acquire_file(InodeId inode) {
  auto file = open_files.acquire_file(inode);
  if (const auto attributes = nodes.find_attributes(inode)) file->seed_attributes(*attributes);
  return file;
}

void FileSystem::retain_orphan(InodeId inode, const OpenFileTable::Reference& file) {
  if (!file->is_changed_orphan()) return;
  nodes.access_node(inode, [&](Node& node) {
    if (!node.changed_orphan) node.changed_orphan = file;
  });
}

// A user's certificate replaces every uid, so the kernel would check another user than the cluster.
bool FileSystem::serves_several_users() const {
  return ::geteuid() == 0 &&
         client.get_effective_credentials({.uid = 1}).uid != client.get_effective_credentials({.uid = 2}).uid;
}

void FileSystem::invalidate_pages(InodeId inode, off_t offset, off_t length) {
  const RequestLoop::NestedWait wait;  // For the read or the writeback of a page.
  fuse_lowlevel_notify_inval_inode(loop.get_session(), std::to_underlying(inode), offset, length);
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

// It counts as a request, so that the session outlives it.
void FileSystem::start_dentry_removal(std::vector<InodeId> removed_files) {
  if (removed_files.empty()) return;
  loop.suspend_request();
  loop.complete_request([this, files = std::move(removed_files)]() mutable {
    RequestLoop::prepare_to_block();
    const RequestLoop::NestedWait wait;
    std::erase_if(files, [&](InodeId file) { return loop.should_stop() || prune_dentries(file); });
    // A notification by name would also drop the dentry of another inode that has taken the name meanwhile.
    try {
      refresher.start_revalidation(files);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next report repeats it.
    }
  });
}

Client& FileSystem::select_create_client() {
  if (pending_create_count < min_spread_create_count) return client;
  return create_clients[create_count++ % create_clients.size()];
}

CallOptions Request::get_unchecked_options() const {
  const fuse_ctx& caller = *fuse_req_ctx(handle);
  return {.credentials = file_system.client.get_effective_credentials({.uid = caller.uid, .gid = caller.gid}),
          .timeout = file_system.call_timeout};
}

CallOptions Request::get_caller_options(std::initializer_list<KernelCheck> checks) const {
  CallOptions options = get_unchecked_options();
  if (is_root(options.credentials)) return options;
  auto& gids = options.credentials.supplementary_gids;
  gids = read_supplementary_gids(deadline.caller_thread_id);
  for (const auto& [inode, access_mask] : checks) {
    const auto ownership = has_unknown_gids() ? find_kernel_ownership(inode) : std::nullopt;
    // The type matters only for root.
    const auto is_permitted = [&](const Credentials& credentials) {
      return has_access(credentials, FileType::file, *ownership, access_mask);
    };
    if (ownership && !is_permitted(options.credentials) &&
        is_permitted({.uid = options.credentials.uid, .gid = ownership->gid}))
      gids.push_back(ownership->gid);
  }
  // The kernel has looked up each inode that a call depends on.
  if (gids.size() > max_supplementary_gid_count) file_system.nodes.retain_recorded_gids(gids);
  if (gids.size() > max_supplementary_gid_count) throw_errno(EINVAL);
  options.credentials = file_system.client.get_effective_credentials(std::move(options.credentials));
  return options;
}

CallOptions Request::get_name_change_options(InodeId directory) const {
  return get_caller_options({{directory, write_access | execute_access}});
}

CallOptions Request::get_create_options(InodeId directory, std::uint32_t mode) const {
  CallOptions options = get_name_change_options(directory);
  if (has_unknown_gids() && (mode & setgid_bit) != 0 && (mode & group_execute_bit) != 0) {
    const OwnershipGroup ownership = get_checked_ownership(directory, /*only_gid=*/false);
    if ((ownership.mode & setgid_bit) != 0 && !is_group_member(options.credentials, ownership.gid))
      throw_errno(EPERM);
  }
  return options;
}

OwnershipGroup Request::get_checked_ownership(InodeId inode, bool only_gid) const {
  const auto find_ownership = [only_gid](const Node& node) { return node.find_checked_ownership(only_gid); };
  if (const auto ownership = file_system.nodes.access_node(inode, find_ownership)) return *ownership;
  throw_errno(refresh_locked_ownership(inode) ? ESTALE : EPERM);
}

bool Request::refresh_locked_ownership(InodeId inode) const {
  // The reply to the previous holder's setattr may have undone an earlier confirmation.
  const auto version =
      file_system.nodes.access_node(inode, [](Node& node) { return node.ownership_version; });
  if (!file_system.refresher.refresh_ownership(inode)) return false;
  file_system.nodes.access_node(inode, [&](Node& node) { node.locked_ownership_version = version; });
  return true;
}

std::optional<OwnershipGroup> Request::find_kernel_ownership(InodeId inode) const {
  if (inode == InodeId{}) return std::nullopt;
  return file_system.nodes.access_node(inode, [](Node& node) {
    const bool is_applied =
        node.ownership_version == std::max(node.confirmed_ownership_version, node.locked_ownership_version);
    return is_applied ? node.attributes.ownership : std::nullopt;
  });
}

Attributes Request::make_new_attributes(InodeId inode, FileType type, std::uint32_t mode,
                                        InodeId parent) const {
  const Credentials caller = get_unchecked_options().credentials;
  const std::int64_t time_ns = read_wall_time_ns();
  const auto directory =
      file_system.nodes.access_node(parent, [](Node& node) { return node.attributes.ownership; });
  const bool inherits_group = directory && (directory->mode & setgid_bit) != 0;
  const std::uint32_t gid = inherits_group ? directory->gid : caller.gid;
  if (inherits_group && type == FileType::directory) mode |= setgid_bit;
  Attributes attributes{
      .inode = inode,
      .type = type,
      .ownership =
          OwnershipGroup{caller.uid, gid, static_cast<std::uint16_t>(mode & permission_bits), time_ns},
      .link = LinkGroup{.link_count = 1, .parent = parent},
      .xattr = XattrGroup{}};
  if (type != FileType::directory) attributes.size = {.mtime_ns = time_ns, .atime_ns = time_ns};
  return attributes;
}

Attributes Request::include_open_file(const Attributes& attributes) const {
  const auto file = file_system.open_files.find_file(attributes.inode);
  if (!file || !file->is_in_use()) return attributes;
  file->seed_attributes(attributes);
  return file->read_entry_attributes(attributes, get_unchecked_options());
}

fuse_entry_param Request::make_entry(const EntryName& name, Node node) const {
  fuse_entry_param entry{.ino = std::to_underlying(node.attributes.inode),
                         .attr = convert_attributes(node.attributes, node.device_number)};
  if (S_ISREG(entry.attr.st_mode))
    entry.attr.st_size = prepare_size(*this, node.attributes, /*is_lookup=*/true);
  file_system.nodes.add_reference(std::move(node));
  record_sqlite_name(*this, InodeId{entry.ino}, name);
  // The refresher's lookups do not resolve the name in the cluster.
  const TimePoint name_time = is_from_refresher() ? TimePoint{} : start_time;
  if (S_ISDIR(entry.attr.st_mode) || S_ISLNK(entry.attr.st_mode)) {
    file_system.file_names.erase_name(name, name_time);
  } else {
    file_system.file_names.add_reference(InodeId{entry.ino}, name, name_time);
  }
  if (S_ISREG(entry.attr.st_mode)) report_size(InodeId{entry.ino}, entry.attr.st_size);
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
  if (deadline.caller_thread_id != 0) return;
  // This saves the ESTALE of get_checked_ownership, unless a call holds the inode's lock meanwhile.
  const bool needs_probe = file_system.nodes.access_node(inode, [](Node& node) {
    return node.gid_version > node.locked_ownership_version &&
           std::exchange(node.probed_gid_version, node.gid_version) != node.gid_version;
  });
  if (needs_probe) file_system.refresher.send_lock_probe(inode);
}

void Request::report_size(InodeId inode, std::uint64_t size) const {
  const SizeReport report{size, deadline.caller_thread_id, start_time,
                          file_system.open_files.is_open_for_writing(inode)};
  file_system.nodes.access_node(
      inode, [&](Node& node) { node.kernel_size.record_report(report, BootClock::now()); });
}

void Request::reply_entry(const EntryName& name, Node node) const {
  const fuse_entry_param entry = make_entry(name, std::move(node));
  fuse_reply_entry(handle, &entry);
}

void Request::reply_attributes(const Attributes& attributes) const {
  struct stat status = convert_attributes(attributes, file_system.nodes.record_attributes(attributes));
  if (S_ISREG(status.st_mode)) {
    status.st_size = prepare_size(*this, attributes, /*is_lookup=*/false);
    report_size(attributes.inode, status.st_size);
  }
  confirm_ownership(attributes.inode);
  fuse_reply_attr(handle, &status, /*attr_timeout=*/0);
}

void Request::reply_changed_attributes(Attributes attributes, bool is_truncation) const {
  std::future<void> store;
  if (attributes.type == FileType::file) store = report_forced_size(*this, attributes, is_truncation);
  const struct stat status = convert_attributes(attributes, file_system.nodes.record_attributes(attributes));
  file_system.nodes.access_node(attributes.inode, [&](Node& node) {
    if (node.attributes.ownership == attributes.ownership)
      node.locked_ownership_version = node.ownership_version;
  });
  fuse_reply_attr(handle, &status, /*attr_timeout=*/0);
}

}  // namespace fieldlock::mount
