// The requests on open files.

#include <fcntl.h>
#include <sys/file.h>

#include <memory>

#include "common/protocol/permissions.h"
#include "mount/file_system.h"
#include "mount/lock_operations.h"

namespace fieldlock::mount {
namespace {

/// The kernel's __FMODE_EXEC: execve opens the file.
constexpr int execute_open_flag = 0x20;

std::uint32_t get_access_mask(int flags) {
  if ((flags & execute_open_flag) != 0) return execute_access;
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? read_access : 0) | (access_mode != O_RDONLY ? write_access : 0);
}

FileHandle& get_handle(const Request& request, const fuse_file_info& info) {
  return request.file_system.file_handles.get_handle(info.fh);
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

/// The kernel names a lock owner in the reads and writes of direct I/O only.
bool is_cached_io(const fuse_file_info& info) { return info.lock_owner == 0; }

/// `entry` is null for an open request. Without keep_cache, the kernel drops the file's pages at each open.
void reply_open_file(const Request& request, OpenFileTable::Reference file, fuse_file_info info,
                     const fuse_entry_param* entry) {
  HandleTable<FileHandle>& handles = request.file_system.file_handles;
  const HandleMode mode = select_handle_mode(request.file_system, info.flags);
  info.fh = handles.add_handle(std::make_unique<FileHandle>(std::move(file), mode));
  info.noflush = 0;  // Closing any descriptor ends the process's POSIX locks on the file.
  info.direct_io = mode.uses_page_cache ? 0 : 1;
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
  bool is_absence_assumed = false;  ///< The kernel's lookup was answered without a call.
  TimePoint request_time;
};

void send_create(const Request& request, Creation creation);

/// Opens a name that another client created after the kernel's lookup. ESTALE makes the kernel resolve the
/// path again.
void open_raced_name(const Request& request, const Creation& creation) {
  RequestLoop::prepare_to_block();
  FileSystem& file_system = request.file_system;
  const auto& [call, options, info, is_absence_assumed, request_time] = creation;
  const Result<StatReply> found =
      request.try_call_cluster(Stat{call.location, Groups::simple, /*follow=*/false}, options);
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

void open_created_file(const Request& request, const Creation& creation, const Result<InodeReply>& created) {
  FileSystem& file_system = request.file_system;
  const Location& location = creation.call.location;
  if (has_status(created, Status::exists) && (creation.info.flags & O_EXCL) != 0) throw_errno(EEXIST);
  if (!created) file_system.locked_lookups.record_failed_creation(location.base);
  // The name may exist. The kernel then repeats the open with a true lookup, and checks what it finds.
  if (!created && creation.is_absence_assumed && !is_timeout(get_errno(created.error().status)))
    throw_errno(ESTALE);
  if (has_status(created, Status::exists)) return open_raced_name(request, creation);
  if (has_status(created, Status::stale)) throw_errno(ENOENT);
  const Attributes attributes = request.make_new_attributes(check_result(created).inode, FileType::file,
                                                            creation.call.mode, location.base);
  file_system.locked_lookups.record_creation(
      request.deadline.caller_thread_id, {location.base, location.path}, attributes.inode,
      file_system.nodes.access_node(location.base, [](Node& node) { return *node.attributes.ownership; }));
  auto file = file_system.open_files.acquire_file(attributes.inode);
  file->open_created(creation.options, attributes, creation.call.writer, creation.request_time);
  const fuse_entry_param entry = request.make_entry({attributes});
  reply_open_file(request, std::move(file), creation.info, &entry);
}

void send_create(const Request& request, Creation creation) {
  creation.request_time = BootClock::now();
  ++request.file_system.pending_create_count;
  request.call_cluster_async(creation.call, creation.options,
                             [creation](const Request& completed, const Result<InodeReply>& created) {
                               --completed.file_system.pending_create_count;
                               open_created_file(completed, creation, created);
                             });
}

void handle_create(const Request& request, fuse_ino_t directory, const char* name, mode_t mode,
                   fuse_file_info* info) {
  const WriterId writer = (get_access_mask(info->flags) & write_access) != 0 ? make_writer_id() : WriterId{};
  send_create(request,
              {{.location = {InodeId{directory}, name}, .mode = mode, .writer = writer},
               request.get_system_call_options(),
               *info,
               request.file_system.locked_lookups.take_assumed_absence(request.deadline.caller_thread_id)});
}

void handle_read(const Request& request, fuse_ino_t inode, std::size_t max_bytes, off_t offset,
                 fuse_file_info* info) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(max_bytes);
  const std::size_t byte_count = get_handle(request, *info)
                                     .file->read_bytes({buffer.get(), max_bytes}, offset, is_cached_io(*info),
                                                       request.get_unchecked_options());
  check_file_locks(request, InodeId{inode}, *info);
  if (is_cached_io(*info) && byte_count < max_bytes) request.report_size(InodeId{inode}, offset + byte_count);
  fuse_reply_buf(request.handle, buffer.get(), byte_count);
}

/// After a write or an allocation, the kernel raises its size of the file to `end_offset`.
void record_kernel_write(const Request& request, fuse_ino_t inode, std::uint64_t end_offset) {
  request.file_system.nodes.access_node(
      InodeId{inode}, [&](Node& node) { node.kernel_size.record_write(end_offset, BootClock::now()); });
}

void handle_write(const Request& request, fuse_ino_t inode, const char* bytes, std::size_t byte_count,
                  off_t offset, fuse_file_info* info) {
  FileHandle& handle = get_handle(request, *info);
  OpenFile& file = *handle.file;
  const auto check_locks = [&] { check_file_locks(request, InodeId{inode}, *info); };
  if (info->writepage != 0) {
    file.write_back_pages({bytes, byte_count}, offset, check_locks);
    fuse_reply_write(request.handle, byte_count);
    return;
  }
  FileSystem& file_system = request.file_system;
  WriteRequest write{.bytes = {bytes, byte_count},
                     .offset = static_cast<std::uint64_t>(offset),
                     .has_append_mode = (info->flags & O_APPEND) != 0,
                     .may_be_append = file_system.nodes.access_node(
                         InodeId{inode}, [&](Node& node) { return node.kernel_size.may_equal(offset); }),
                     .is_cached = is_cached_io(*info),
                     .caller_thread_id = request.deadline.caller_thread_id};
  AppendTracker& appends = handle.appends;
  if (write.may_be_append)
    write.part = appends.track_request(write, InodeId{inode}, file_system.has_write_counters);
  WriteResult result;
  try {
    if (file.has_privileges_to_clear(request.get_unchecked_options()))
      file.clear_privileges(request.get_caller_options());
    result = file.write_bytes(write, check_locks);
    // For O_SYNC and O_DSYNC, the kernel sends an fsync request only after a cached write.
    if (!write.is_cached && (info->flags & O_DSYNC) != 0) file.sync_writes(handle.initial_error_count);
  } catch (const std::system_error&) {
    appends.record_failure(write.caller_thread_id);
    throw;
  }
  if (result.byte_count < byte_count) appends.end_call();
  record_kernel_write(request, inode, offset + result.byte_count);
  // The kernel keeps a page of a cached write locked until the reply, and an invalidation waits for that
  // lock.
  if (write.is_cached) fuse_reply_write(request.handle, result.byte_count);
  if (result.has_stale_pages)
    fuse_lowlevel_notify_inval_inode(request.file_system.loop.get_session(), inode, offset,
                                     static_cast<off_t>(byte_count));
  if (!write.is_cached) fuse_reply_write(request.handle, result.byte_count);
}

void handle_fallocate(const Request& request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                      fuse_file_info* info) {
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0)
    throw_errno(EOPNOTSUPP);
  OpenFile& file = *get_handle(request, *info).file;
  if (file.has_privileges_to_clear(request.get_unchecked_options()))
    file.clear_privileges(request.get_caller_options());
  const Allocation allocation{mode, static_cast<std::uint64_t>(offset), static_cast<std::uint64_t>(length)};
  file.allocate_range(allocation, [&] { check_file_locks(request, InodeId{inode}, *info); });
  record_kernel_write(request, inode, allocation.get_min_size());
  request.reply_ok();
}

void handle_flush(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  const FileHandle& handle = get_handle(request, *info);
  try {
    if (handle.mode.is_writable) handle.file->flush_writes(handle.initial_error_count);
  } catch (const std::system_error&) {
    close_file_locks(request, InodeId{inode}, *info);
    throw;
  }
  close_file_locks(request, InodeId{inode}, *info);
  request.reply_ok();
}

void handle_fsync(const Request& request, fuse_ino_t inode, int /*is_data_only*/, fuse_file_info* info) {
  const FileHandle& handle = get_handle(request, *info);
  handle.file->sync_writes(handle.initial_error_count);
  check_file_locks(request, InodeId{inode}, *info);
  request.reply_ok();
}

void handle_release(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  release_file_locks(request, InodeId{inode}, *info);
  request.file_system.file_handles.take_handle(info->fh);
  request.reply_ok();
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = dispatch_blocking<handle_open>;
  operations.create = dispatch_nonblocking<handle_create>;
  operations.read = dispatch_blocking<handle_read>;
  operations.write = dispatch_blocking<handle_write>;
  operations.flush = dispatch_nonblocking<handle_flush>;
  operations.fsync = dispatch_blocking<handle_fsync>;
  operations.release = dispatch_nonblocking<handle_release>;
  operations.fallocate = dispatch_blocking<handle_fallocate>;
}

}  // namespace fieldlock::mount
