// The requests that open or create a regular file.

#include <fcntl.h>

#include <memory>
#include <string>
#include <utility>

#include "mount/operations/open_support.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

bool is_writable(const fuse_file_info& info) { return (get_access_mask(info.flags) & write_access) != 0; }

/// `entry` is null for an open request.
void reply_with_handle(const Request& request, InodeId inode, StoreHandle handle, fuse_file_info info,
                       const fuse_entry_param* entry) {
  StorePath& path = get_store_path(request);
  info.fh = path.add_handle(request, inode, std::move(handle));
  info.keep_cache = 1;
  const int result = entry != nullptr ? fuse_reply_create(request.handle, entry, &info)
                                      : fuse_reply_open(request.handle, &info);
  if (result != 0) path.close_handle(info.fh);
}

void handle_open(const Request& request, fuse_ino_t number, fuse_file_info* info) {
  StorePath& path = get_store_path(request);
  const InodeId inode{number};
  if (path.is_own_thread(request.deadline.caller_thread_id)) {
    info->fh = StorePath::own_handle;
    info->keep_cache = info->noflush = 1;
    fuse_reply_open(request.handle, info);
    return;
  }
  const CallOptions options = request.get_caller_options();
  check_file_access(request, inode, options, get_access_mask(info->flags));
  const Result<StatReply> reply = request.try_call_cluster(Stat{inode, Groups::size}, options);
  const std::optional<SizeGroup> published =
      has_status(reply, Status::stale) ? std::nullopt : check_result(reply).attributes.size;
  // Reads of cached pages do not reach the mount, so the open counts as the read.
  if (published && (info->flags & O_ACCMODE) != O_WRONLY && (info->flags & O_NOATIME) == 0)
    path.get_service().record_read(inode, *published, options.credentials);
  const auto file = path.get_file(inode);
  file->record_caller(request.deadline.caller_thread_id);
  const contents::HandleId id = path.check_file_result(
      file->get_pages().open_handle(FileCaller{request}, options.credentials, info->flags, published));
  reply_with_handle(request, inode, {file, id, is_writable(*info)}, *info, nullptr);
}

/// The arguments of a create request, which outlive libfuse's buffer.
struct Creation {
  Create call;
  CallOptions options;
  fuse_file_info info;
  Attributes attributes;  ///< Of the new file.
  contents::CreationScope scope;
};

void send_create(const Request& request, const std::shared_ptr<Creation>& creation);

/// Follows a create without O_EXCL whose name another client has taken since its lookup. A reply with that
/// inode would set its `i_size`, and skip the kernel's checks and O_TRUNC. After ESTALE the kernel looks the
/// name up again, but only once. So the name is reserved for that lookup.
void handle_taken_name(const Request& request, const std::shared_ptr<Creation>& creation) {
  const Stat call{
      .location = creation->call.location, .groups = Groups::none, .follow = false, .reserves_names = true};
  request.call_cluster_async(call, creation->options,
                             [creation](const Request& completed, const Result<StatReply>& reply) {
                               if (has_status(reply, Status::not_found))
                                 return send_create(completed, creation);
                               if (!has_status(reply, Status::stale)) check_result(reply);
                               const Location& location = creation->call.location;
                               completed.file_system.raced_creates.record_loss(
                                   completed.deadline.caller_thread_id, {location.base, location.path});
                               throw_errno(ESTALE);
                             });
}

void reply_to_create(const Request& request, Creation& creation, const Result<InodeReply>& created) {
  if (has_status(created, Status::stale)) throw_errno(ENOENT);
  StorePath& path = get_store_path(request);
  const InodeId inode = creation.attributes.inode = check_result(created).inode;
  const Location& location = creation.call.location;
  const bool is_nameless = creation.call.file_creation == FileCreation::nameless;
  if (is_nameless) creation.attributes.link->link_count = 0;
  auto contents = page_cache::wrap_file(path.get_service().adopt_created_file(inode));
  const fuse_entry_param entry =
      request.make_entry({location.base, is_nameless ? std::string{} : location.path}, {creation.attributes});
  const auto file = path.get_file(inode);
  const contents::HandleId id = file->get_pages().open_created_file(
      FileCaller{request}, creation.options.credentials, creation.info.flags, std::move(contents),
      is_nameless
          ? std::nullopt
          : std::optional{InodeId{to_node_id(request.file_system.aliases.resolve_inode(location.base))}});
  reply_with_handle(request, inode, {file, id, is_writable(creation.info)}, creation.info, &entry);
}

void send_create(const Request& request, const std::shared_ptr<Creation>& creation) {
  request.call_cluster_async(
      creation->call, creation->options,
      [creation](const Request& completed, const Result<InodeReply>& created) {
        if (has_status(created, Status::exists) && (creation->info.flags & O_EXCL) == 0)
          return handle_taken_name(completed, creation);
        reply_to_create(completed, *creation, created);
      });
}

void handle_create(const Request& request, fuse_ino_t number, const char* name, mode_t mode,
                   fuse_file_info* info) {
  const InodeId directory{number};
  CallOptions options = request.get_caller_options();
  options.should_cache_result = true;
  request.file_system.early_lookups.record_change(directory, request.deadline.caller_thread_id,
                                                  request.start_time);
  Create call{.location = {directory, name},
              .mode = mode,
              .file_creation = FileCreation::leased,
              .umask = request.get_umask()};
  if (name == tmpfile_name) {
    // The name only selects the shard.
    call.location.path = std::to_string(request.start_time.time_since_epoch().count());
    call.file_creation = FileCreation::nameless;
  }
  send_create(request,
              std::make_shared<Creation>(std::move(call), options, *info,
                                         request.make_new_attributes({}, FileType::file, mode, directory),
                                         get_store_path(request).get_service().begin_creation()));
}

}  // namespace

void add_store_open_operations(fuse_lowlevel_ops& operations) {
  operations.open = dispatch_nonblocking<handle_open>;
  operations.create = dispatch_nonblocking<handle_create>;
}

}  // namespace fieldlock::mount
