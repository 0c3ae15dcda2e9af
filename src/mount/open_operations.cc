// The requests that open or create a regular file.

#include <fcntl.h>

#include <memory>

#include "common/protocol/permissions.h"
#include "mount/file_system.h"

namespace fieldlock::mount {
namespace {

/// The kernel's __FMODE_EXEC: execve opens the file.
constexpr int execute_open_flag = 0x20;

std::uint32_t get_access_mask(int flags) {
  if ((flags & execute_open_flag) != 0) return execute_access;
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? read_access : 0) | (access_mode != O_RDONLY ? write_access : 0);
}

/// Writable handles use direct I/O, because the page cache splits an append and keeps it at the offset that
/// the kernel has guessed. The exception is a handle that would then refuse shared mappings.
HandleMode select_handle_mode(const FileSystem& file_system, int flags) {
  const std::uint32_t access_mask = get_access_mask(flags);
  const bool is_writable = (access_mask & write_access) != 0;
  const bool is_mappable = access_mask == (read_access | write_access);
  return {.is_writable = is_writable,
          .is_mappable_for_writing = is_mappable,
          .uses_page_cache = !is_writable || (is_mappable && !file_system.can_map_direct_files)};
}

/// Fills in the reply to an open or a create. Without keep_cache, the kernel drops the file's pages at each
/// open.
HandleMode prepare_handle(FileSystem& file_system, fuse_file_info& info) {
  const HandleMode mode = select_handle_mode(file_system, info.flags);
  info.fh = file_system.file_handles.reserve_id();
  info.noflush = 0;  // Closing any descriptor ends the process's POSIX locks on the file.
  info.direct_io = mode.uses_page_cache ? 0 : 1;
  return mode;
}

/// `entry` is null for an open request.
void reply_open_file(const Request& request, OpenFileTable::Reference file, fuse_file_info info,
                     const fuse_entry_param* entry) {
  HandleTable<FileHandle>& handles = request.file_system.file_handles;
  const HandleMode mode = prepare_handle(request.file_system, info);
  handles.put_handle(info.fh, std::make_unique<FileHandle>(std::move(file), mode));
  const int result = entry != nullptr ? fuse_reply_create(request.handle, entry, &info)
                                      : fuse_reply_open(request.handle, &info);
  if (result != 0) handles.take_handle(info.fh);
}

void handle_open(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  auto file = request.file_system.acquire_file(InodeId{inode});
  file->open_existing(request.get_caller_options(), get_access_mask(info->flags));
  reply_open_file(request, std::move(file), *info, nullptr);
}

/// The arguments of a create request, which outlive libfuse's buffer.
struct Creation {
  Create call;
  CallOptions options;
  fuse_file_info info;
  Attributes attributes;  ///< Of the new file.
  OwnershipGroup directory_ownership;
  pid_t caller_thread_id = 0;
  bool is_absence_assumed = false;  ///< The kernel's lookup was answered without a call.
  TimePoint request_time;
};

void send_create(const Request& request, Creation creation);

/// Opens a name that another client created after the kernel's lookup. ESTALE makes the kernel resolve the
/// path again.
void open_raced_name(const Request& request, const Creation& creation) {
  RequestLoop::prepare_to_block();
  FileSystem& file_system = request.file_system;
  const CallOptions& options = creation.options;
  const fuse_file_info& info = creation.info;
  const Result<StatReply> found =
      request.try_call_cluster(Stat{creation.call.location, Groups::simple, /*follow=*/false}, options);
  if (has_status(found, Status::not_found) && !is_request_ending()) return send_create(request, creation);
  if (has_status(found, Status::not_found) || check_result(found).attributes.type != FileType::file)
    throw_errno(ESTALE);
  const InodeId inode = found->attributes.inode;
  auto file = file_system.open_files.acquire_file(inode);
  file->seed_attributes(found->attributes);
  file->open_existing(options, get_access_mask(info.flags));
  if ((info.flags & O_TRUNC) != 0) file->change_attributes(SetSize{inode, 0}, options);
  const fuse_entry_param entry = request.make_entry({file->read_attributes(options)});
  reply_open_file(request, std::move(file), info, &entry);
}

/// Throws the error of a create that has failed.
[[noreturn]] void fail_creation(FileSystem& file_system, const Creation& creation, Status status) {
  if (status == Status::exists && (creation.info.flags & O_EXCL) != 0) throw_errno(EEXIST);
  file_system.locked_lookups.record_failed_creation(creation.call.location.base);
  // The name may exist. The kernel then repeats the open with a true lookup, and checks what it finds.
  if (creation.is_absence_assumed && !is_timeout(get_errno(status))) throw_errno(ESTALE);
  throw_errno(status == Status::stale ? ENOENT : get_errno(status));
}

/// Also sets the inode number in `creation`.
OpenFileTable::Reference open_created_file(FileSystem& file_system, Creation& creation,
                                           const Result<InodeReply>& created) {
  if (!created) fail_creation(file_system, creation, created.error().status);
  const Location& location = creation.call.location;
  creation.attributes.inode = created->inode;
  file_system.locked_lookups.record_creation(creation.caller_thread_id, {location.base, location.path},
                                             created->inode, creation.directory_ownership);
  auto file = file_system.open_files.acquire_file(created->inode);
  file->open_created(creation.options, creation.attributes, creation.call.writer, creation.request_time);
  return file;
}

void reply_to_create(const Request& request, Creation& creation, const Result<InodeReply>& created) {
  if (has_status(created, Status::exists) && (creation.info.flags & O_EXCL) == 0 &&
      !creation.is_absence_assumed)
    return open_raced_name(request, creation);
  auto file = open_created_file(request.file_system, creation, created);
  const fuse_entry_param entry = request.make_entry({creation.attributes});
  reply_open_file(request, std::move(file), creation.info, &entry);
}

void send_create(const Request& request, Creation creation) {
  creation.request_time = BootClock::now();
  ++request.file_system.pending_create_count;
  request.call_cluster_async(creation.call, creation.options,
                             [creation](const Request& completed, const Result<InodeReply>& created) mutable {
                               --completed.file_system.pending_create_count;
                               reply_to_create(completed, creation, created);
                             });
}

/// The kernel sends a create's events at its reply, and a close event even if the open then fails.
bool may_have_watchers(FileSystem& file_system, InodeId directory) {
  return file_system.has_fanotify_marks ||
         file_system.nodes.access_node(directory, [](Node& node) { return node.is_watched; });
}

/// Returns whether other writers are likely to wait for the directory's lock, and the open is certain to
/// send a further request.
bool should_defer_create(FileSystem& file_system, const Creation& creation) {
  return creation.is_absence_assumed && creation.call.writer != WriterId{} && file_system.has_open_checks &&
         file_system.locked_lookups.has_concurrent_writers(
             creation.caller_thread_id, creation.call.location.base,
             [&](InodeId inode) { return file_system.open_files.is_open_for_writing(inode); });
}

/// Replies at once, so that the kernel releases the directory's lock. The open then waits for the commit in
/// its permission check of the new file, and returns the create's error from there. Returns
/// false if the create cannot be deferred.
bool try_defer_create(const Request& request, Creation creation) {
  FileSystem& file_system = request.file_system;
  const HandleMode mode = prepare_handle(file_system, creation.info);
  creation.request_time = BootClock::now();
  const Location& location = creation.call.location;
  auto registration = file_system.deferred_creates.add_create(
      {location.base, location.path}, creation.call.writer,
      [&] { return may_have_watchers(file_system, location.base); },
      [&file_system, creation, mode](std::uint64_t node_id, const Result<InodeReply>& created) mutable {
        auto file = open_created_file(file_system, creation, created);
        file_system.file_handles.put_handle(creation.info.fh,
                                            std::make_unique<FileHandle>(std::move(file), mode));
        file_system.nodes.add_reference({.attributes = creation.attributes, .alias = node_id});
        return created->inode;
      });
  if (!registration) return false;
  auto& [alias, callback] = *registration;
  creation.options.timeout = request.deadline.get_remaining_time();
  file_system.client.call_async(std::move(creation.call), creation.options, std::move(callback));
  creation.attributes.inode = InodeId{alias};
  const fuse_entry_param entry{.ino = alias, .attr = convert_attributes(creation.attributes, 0)};
  if (fuse_reply_create(request.handle, &entry, &creation.info) != 0)
    file_system.deferred_creates.remove_alias(alias);
  return true;
}

void handle_create(const Request& request, fuse_ino_t number, const char* name, mode_t mode,
                   fuse_file_info* info) {
  FileSystem& file_system = request.file_system;
  const InodeId directory{number};
  const pid_t thread_id = request.deadline.caller_thread_id;
  const WriterId writer = (get_access_mask(info->flags) & write_access) != 0 ? make_writer_id() : WriterId{};
  Creation creation{
      .call = {.location = {directory, name}, .mode = mode, .writer = writer},
      .options = request.get_system_call_options(),
      .info = *info,
      .attributes = request.make_new_attributes({}, FileType::file, mode, directory),
      .directory_ownership = file_system.nodes.access_node(
          directory, [](Node& node) { return node.attributes.ownership.value_or(OwnershipGroup{}); }),
      .caller_thread_id = thread_id,
      .is_absence_assumed = file_system.locked_lookups.take_assumed_absence(thread_id)};
  if (should_defer_create(file_system, creation) && try_defer_create(request, creation)) return;
  send_create(request, std::move(creation));
}

}  // namespace

void add_open_operations(fuse_lowlevel_ops& operations) {
  operations.open = dispatch_blocking<handle_open>;
  operations.create = dispatch_nonblocking<handle_create>;
}

}  // namespace fieldlock::mount
