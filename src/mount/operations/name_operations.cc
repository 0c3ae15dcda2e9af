// The requests that read or change directories.

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <fstream>
#include <tuple>
#include <utility>
#include <vector>

#include "common/base/stat_numbers.h"
#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"
#include "mount/operations/alias_operations.h"
#include "mount/operations/file_system.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

Location make_location(fuse_ino_t directory, const char* name) { return {InodeId{directory}, name}; }

/// As on a local file system, an orphan as an operand gives ENOENT.
template <class Call>
Call::Reply change_names(const Request& request, Call call, const CallOptions& options) {
  auto result = request.try_call_cluster(std::move(call), options);
  if (has_status(result, Status::stale)) throw_errno(ENOENT);
  return check_result(std::move(result));
}

/// Calls the cluster as the caller.
template <class Call>
Call::Reply change_names(const Request& request, Call call) {
  return change_names(request, std::move(call), request.get_caller_options());
}

/// The kernel's next request is likely to be about the new inode.
template <class Call>
InodeId create_inode(const Request& request, Call call) {
  CallOptions options = request.get_caller_options();
  options.should_cache_result = true;
  return change_names(request, std::move(call), options).inode;
}

/// Copies the xattrs of the inode at `location`, if it may be in use, before it becomes an orphan.
void retain_xattrs(const Request& request, const Location& location) {
  FileSystem& file_system = request.file_system;
  if (!file_system.has_seen_xattrs) return;
  const Result<StatReply> reply = request.try_call_cluster(
      Stat{location, Groups::ownership | Groups::xattr, /*follow=*/false}, request.get_caller_options());
  if (!reply || reply->attributes.xattr->xattr_count == 0) return;
  const Attributes& attributes = reply->attributes;
  if (attributes.type == FileType::file && !file_system.contents->is_in_use(attributes.inode)) return;
  auto xattrs = read_all_xattrs(request, attributes);
  if (!xattrs) return;
  file_system.nodes.add_reference({.attributes = attributes, .xattrs = std::move(*xattrs)});
  file_system.nodes.remove_references(attributes.inode, 1);
}

void handle_mknod(const Request& request, fuse_ino_t directory, const char* name, mode_t mode,
                  dev_t device_number) {
  const FileType type = get_file_type(mode);
  Create call{.location = make_location(directory, name),
              .mode = mode,
              .type = type,
              .device_number = device_number,
              .umask = request.get_umask()};
  if (type == FileType::file) call.file_creation = FileCreation::unleased;
  const InodeId inode = create_inode(request, call);
  request.reply_entry(EntryName{InodeId{directory}, name},
                      {request.make_new_attributes(inode, type, mode, InodeId{directory}), device_number});
}

void handle_mkdir(const Request& request, fuse_ino_t directory, const char* name, mode_t mode) {
  const Mkdir call{.location = make_location(directory, name), .mode = mode, .umask = request.get_umask()};
  InodeId inode = create_inode(request, call);
  // The new directory's one dentry must not be beneath an alias.
  if (AliasTable::is_alias(InodeId{directory})) inode = request.file_system.placeholders.allocate_inode();
  request.file_system.directories.add_reference(inode, {InodeId{directory}, name});
  request.reply_entry(EntryName{InodeId{directory}, name},
                      {request.make_new_attributes(inode, FileType::directory, mode, InodeId{directory})});
}

void handle_symlink(const Request& request, const char* target, fuse_ino_t directory, const char* name) {
  const InodeId inode = create_inode(request, Symlink{make_location(directory, name), target});
  Attributes attributes =
      request.make_new_attributes(inode, FileType::symlink, ACCESSPERMS, InodeId{directory});
  attributes.size->size = std::strlen(target);
  request.reply_entry(EntryName{InodeId{directory}, name}, {.attributes = attributes, .link_target = target});
}

void handle_readlink(const Request& request, fuse_ino_t inode) {
  const std::string target =
      request.file_system.nodes.access_node(InodeId{inode}, [](Node& node) { return node.link_target; });
  fuse_reply_readlink(request.handle, target.c_str());
}

/// Repeats the kernel's check of fs.protected_hardlinks for the user that the certificate makes of the
/// caller.
bool may_link(const Credentials& credentials, const Attributes& attributes) {
  return may_link_protected(credentials, attributes.type, *attributes.ownership) ||
         std::ifstream{"/proc/sys/fs/protected_hardlinks"}.get() == '0';
}

void handle_link(const Request& request, fuse_ino_t inode, fuse_ino_t directory, const char* name) {
  const auto forced_reply = request.start_forced_reply(InodeId{inode}, ForcedReply::Kind::link);
  const absl::Cleanup end{[&] { forced_reply->record_end(); }};
  // Reading first keeps a failed read from reporting an applied link as failed.
  const CallOptions options = request.get_caller_options();
  const Result<StatReply> reply = request.try_call_cluster(Stat{InodeId{inode}, Groups::simple}, options);
  if (has_status(reply, Status::stale)) throw_errno(ENOENT);
  Attributes attributes = check_result(reply).attributes;
  const bool is_checked =
      request.file_system.has_kernel_checks && options.credentials.uid == fuse_req_ctx(request.handle)->uid;
  if (!is_checked && !may_link(options.credentials, attributes)) throw_errno(EPERM);
  change_names(request, Link{InodeId{inode}, make_location(directory, name)}, options);
  ++attributes.link->link_count;
  run_after_change([&] {
    if (attributes.type == FileType::file)
      request.file_system.contents->prepare_link_reply(request, attributes);
    request.reply_entry(EntryName{InodeId{directory}, name}, {attributes, reply->device_number});
  });
}

RenamedEntry find_entry(const Request& request, const Location& location) {
  return request.file_system.rename_sources.find_renamed_entry(request.deadline.caller_thread_id,
                                                               {location.base, location.path});
}

/// Drops the unused dentries of the inode that loses the name `location`, which include the names that other
/// clients have removed. Linux 7.3 sends IN_DELETE_SELF only when none is left.
void prune_dentries(const Request& request, const Location& location) {
  const InodeId inode = find_entry(request, location).inode.value_or(InodeId{});
  if (inode != InodeId{}) request.file_system.prune_dentries(inode);
}

/// Precedes the removal of the name `location`. Returns its inode if that has further links, or else zero.
/// See PendingUnlinks.
InodeId start_unlink(const Request& request, const Location& location) {
  FileSystem& file_system = request.file_system;
  std::optional<InodeId> inode = find_entry(request, location).inode;
  if (!inode) {
    const Result<StatReply> reply = request.try_call_cluster(Stat{location, Groups::none, /*follow=*/false},
                                                             request.get_caller_options());
    inode = reply ? reply->attributes.inode : InodeId{};
  }
  const std::optional<Attributes> attributes = file_system.nodes.find_attributes(*inode);
  if (!attributes || attributes->type == FileType::directory || attributes->link->link_count <= 1) return {};
  // Beside writes, the kernel may have discarded every reply since another client's link.
  if (file_system.contents->is_open_for_writing(*inode))
    std::ignore = file_system.refresher.refresh_ownership(*inode);
  file_system.pending_unlinks.record_unlink(*inode, request.deadline.caller_thread_id, request.deadline.time);
  return *inode;
}

/// Precedes the reply. `inode` is the result of start_unlink.
void finish_unlink(const Request& request, InodeId inode) {
  if (inode == InodeId{}) return;
  request.file_system.pending_unlinks.record_unlink(inode, request.deadline.caller_thread_id,
                                                    BootClock::now());
}

void handle_unlink(const Request& request, fuse_ino_t directory, const char* name) {
  if (request.file_system.raced_creates.defer_unlink(request.deadline.caller_thread_id,
                                                     {InodeId{directory}, name}))
    throw_errno(ESTALE);
  check_alias_change(request, {InodeId{directory}, name});
  retain_xattrs(request, make_location(directory, name));
  const InodeId linked_inode = start_unlink(request, make_location(directory, name));
  {
    const absl::Cleanup end{[&] { finish_unlink(request, linked_inode); }};
    change_names(request, Unlink{make_location(directory, name)});
  }
  prune_dentries(request, make_location(directory, name));
  request.file_system.file_names.erase_name({InodeId{directory}, name});
  request.file_system.directories.record_removal({InodeId{directory}, name});
  request.reply_ok();
}

/// Returns the directory that the kernel has found at `location`, or zero. After an rmdir or a replacing
/// rename, the kernel treats that directory as removed for as long as it keeps the inode.
InodeId find_replaced_directory(const Request& request, const Location& location) {
  const InodeId directory = request.file_system.directories.find_directory(find_entry(request, location));
  return PlaceholderInodes::is_placeholder(directory) ? InodeId{} : directory;
}

/// Follows a call that has found `directory` no longer at `location`. Returns true if it is removed, so that
/// the call needs no condition. Otherwise ESTALE must make the kernel look the name up again.
bool is_directory_removed(const Request& request, const Location& location, InodeId directory) {
  request.file_system.directories.record_mismatch({location.base, location.path}, directory);
  const Result<StatReply> reply =
      request.try_call_cluster(Stat{directory, Groups::link}, request.get_unchecked_options());
  if (has_status(reply, Status::retry)) throw_errno(EAGAIN);
  return has_status(reply, Status::stale);
}

void handle_rmdir(const Request& request, fuse_ino_t directory, const char* name) {
  const Location location = make_location(directory, name);
  retain_xattrs(request, location);
  const InodeId expected_inode = find_replaced_directory(request, location);
  const Result<EmptyReply> result =
      request.try_call_cluster(Rmdir{location, expected_inode}, request.get_caller_options());
  if (has_status(result, Status::lock_lost)) {
    if (!is_directory_removed(request, location, expected_inode)) throw_errno(ESTALE);
    change_names(request, Rmdir{location});
  } else {
    if (has_status(result, Status::stale)) throw_errno(ENOENT);
    check_result(result);
  }
  request.file_system.directories.record_removal({InodeId{directory}, name});
  request.reply_ok();
}

void send_rename(const Request& request, const Rename& call);

void finish_rename(const Request& request, Rename call, const Result<EmptyReply>& result) {
  FileSystem& file_system = request.file_system;
  if (has_status(result, Status::lock_lost)) {
    if (is_directory_removed(request, call.new_location, std::exchange(call.expected_target, {})))
      return send_rename(request, call);
    // This uses the kernel's one retry.
    file_system.repeated_renames.put_value(request.deadline.caller_thread_id, {});
    throw_errno(ESTALE);
  }
  if (has_status(result, Status::busy) && call.recall_policy == RecallPolicy::fail_if_slow) {
    file_system.deferred_renames.put_value(request.deadline.caller_thread_id, {call, request.deadline});
    throw_errno(ESTALE);
  }
  if (has_status(result, Status::stale)) throw_errno(ENOENT);
  check_result(result);
  if (!call.should_exchange) prune_dentries(request, call.new_location);
  const RenamedEntry source = find_entry(request, call.location);
  const RenamedEntry target = find_entry(request, call.new_location);
  file_system.directories.record_rename(source, target, call.should_exchange);
  file_system.file_names.record_rename(source, target, call.should_exchange);
  request.reply_ok();
}

void send_rename(const Request& request, const Rename& call) {
  const CallOptions options = request.get_caller_options();
  const InodeId linked_inode =
      call.should_exchange || call.no_replace ? InodeId{} : start_unlink(request, call.new_location);
  request.call_cluster_async(
      call, options, [call, linked_inode](const Request& completed, const Result<EmptyReply>& result) {
        finish_unlink(completed, linked_inode);
        finish_rename(completed, call, result);
      });
}

// The kernel holds the locks of both directories, and between two directories a lock of the whole mount. So a
// rename that must wait fails with ESTALE, having changed nothing, and waits while the kernel repeats the
// call.
void handle_rename(const Request& request, fuse_ino_t directory, const char* name, fuse_ino_t new_directory,
                   const char* new_name, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) throw_errno(EINVAL);
  if (directory != new_directory &&
      (AliasTable::is_alias(InodeId{directory}) || AliasTable::is_alias(InodeId{new_directory})))
    throw_errno(EXDEV);
  check_alias_change(request, {InodeId{directory}, name});
  check_alias_change(request, {InodeId{new_directory}, new_name});
  FileSystem& file_system = request.file_system;
  const pid_t thread_id = request.deadline.caller_thread_id;
  Rename call{make_location(directory, name), make_location(new_directory, new_name),
              flags == RENAME_NOREPLACE};
  call.should_exchange = flags == RENAME_EXCHANGE;
  file_system.early_lookups.record_change(InodeId{new_directory}, thread_id, request.start_time);
  if (flags == 0) call.expected_target = find_replaced_directory(request, call.new_location);
  const auto first_attempt = file_system.repeated_renames.take_value(thread_id);
  // Without the kernel's checks, the repeated call may send its first request under the directory's lock,
  // and may have moved a dentry without one in between.
  const bool can_release_locks =
      file_system.has_kernel_checks ||
      (directory != new_directory && !file_system.moved_directories.has_value(thread_id));
  if (!first_attempt && can_release_locks) call.recall_policy = RecallPolicy::fail_if_slow;
  const bool is_same_call = first_attempt && first_attempt->call.location.path == name &&
                            first_attempt->call.new_location.path == new_name;
  Request attempt = request;
  if (is_same_call) attempt.deadline = first_attempt->deadline;
  const DeadlineScope scope{attempt.deadline};

  if (!call.should_exchange) retain_xattrs(attempt, call.new_location);
  send_rename(attempt, call);
}

void handle_opendir(const Request& request, fuse_ino_t directory, fuse_file_info* info) {
  FileSystem& file_system = request.file_system;
  const CallOptions options = request.get_caller_options();
  const Result<AccessReply> access =
      request.try_call_cluster(Access{InodeId{directory}, read_access}, options);
  if (!has_status(access, Status::stale)) check_result(access);
  info->fh = file_system.directory_handles.add_handle(std::make_unique<DirectoryStream>(
      file_system.client, file_system.scans, file_system.aliases.resolve_inode(InodeId{directory}), options));
  if (fuse_reply_open(request.handle, info) != 0) file_system.directory_handles.take_handle(info->fh);
}

void handle_readdir(const Request& request, fuse_ino_t /*directory*/, std::size_t max_bytes, off_t offset,
                    fuse_file_info* info) {
  DirectoryStream& stream = request.file_system.directory_handles.get_handle(info->fh);
  if (offset == 0) stream.rewind_stream();
  std::vector<char> buffer(max_bytes);
  std::size_t byte_count = 0;
  while (const DirectoryStream::Entry* entry = stream.find_entry(offset)) {
    struct stat status{};
    status.st_ino = to_stat_number(entry->inode);
    status.st_mode = get_type_bits(entry->type);
    const std::size_t free_bytes = max_bytes - byte_count;
    const std::size_t entry_bytes = fuse_add_direntry(request.handle, buffer.data() + byte_count, free_bytes,
                                                      entry->name.c_str(), &status, ++offset);
    if (entry_bytes > free_bytes) break;
    byte_count += entry_bytes;
  }
  fuse_reply_buf(request.handle, buffer.data(), byte_count);
}

void handle_releasedir(const Request& request, fuse_ino_t /*directory*/, fuse_file_info* info) {
  request.file_system.directory_handles.take_handle(info->fh);
  request.reply_ok();
}

}  // namespace

void wait_for_deferred_rename(const Request& request) {
  auto rename = request.file_system.deferred_renames.take_value(request.deadline.caller_thread_id);
  if (!rename) return;
  const DeadlineScope scope{rename->deadline};
  rename->call.recall_policy = RecallPolicy::recall_only;
  const Result<EmptyReply> result = request.try_call_cluster(rename->call, request.get_caller_options());
  if (has_status(result, Status::retry) || has_status(result, Status::unknown)) throw_errno(EAGAIN);
  request.file_system.repeated_renames.put_value(request.deadline.caller_thread_id, *rename);
}

// There is no fsyncdir, which the kernel treats as success: every acknowledged change is durable.
void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.mknod = dispatch_blocking<handle_mknod>;
  operations.mkdir = dispatch_blocking<handle_mkdir>;
  operations.symlink = dispatch_blocking<handle_symlink>;
  operations.readlink = dispatch_nonblocking<handle_readlink>;
  operations.link = dispatch_blocking<handle_link>;
  operations.unlink = dispatch_blocking<handle_unlink>;
  operations.rmdir = dispatch_blocking<handle_rmdir>;
  operations.rename = dispatch_nonblocking<handle_rename>;
  operations.opendir = dispatch_blocking<handle_opendir>;
  operations.readdir = dispatch_blocking<handle_readdir>;
  operations.releasedir = dispatch_blocking<handle_releasedir>;
}

}  // namespace fieldlock::mount
