// The requests that open or create a regular file.

#include <fcntl.h>

#include <memory>

#include "common/protocol/permissions.h"
#include "mount/directory_path/size_growth.h"
#include "mount/directory_path/sqlite_locks.h"
#include "mount/operations/open_support.h"

namespace fieldlock::mount {
namespace {

/// A handle that is opened with O_APPEND uses direct I/O, because the page cache splits an append and keeps
/// it at the offset that the kernel has guessed. The exception is a handle that would then refuse shared
/// mappings. Others use the page cache, because with direct I/O the kernel does not advance the position for
/// io_uring.
HandleMode select_handle_mode(const Request& request, int flags) {
  const std::uint32_t access_mask = get_access_mask(flags);
  const bool is_writable = (access_mask & write_access) != 0;
  const bool is_mappable = access_mask == (read_access | write_access);
  return {.is_writable = is_writable,
          .is_mappable_for_writing = is_mappable,
          .uses_page_cache = !is_writable || (flags & O_APPEND) == 0 ||
                             (is_mappable && !get_directory_path(request).can_map_direct_files)};
}

/// `entry` is null for an open request. Without keep_cache, the kernel drops the file's pages at each open.
void reply_open_file(const Request& request, OpenFileTable::Reference file, fuse_file_info info,
                     const fuse_entry_param* entry) {
  HandleTable<FileHandle>& handles = get_directory_path(request).file_handles;
  const HandleMode mode = select_handle_mode(request, info.flags);
  auto handle = std::make_unique<FileHandle>(std::move(file), mode);
  handle->retained_handle = request.file_system.client.retain_handle(handle->file->get_inode());
  if ((info.flags & O_DIRECT) != 0) handle->may_write_directly = true;
  info.fh = handles.add_handle(std::move(handle));
  info.noflush = 0;  // Closing any descriptor ends the process's POSIX locks on the file.
  info.direct_io = mode.uses_page_cache ? 0 : 1;
  const int result = entry != nullptr ? fuse_reply_create(request.handle, entry, &info)
                                      : fuse_reply_open(request.handle, &info);
  if (result != 0) handles.take_handle(info.fh);
}

void handle_open(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  auto file = get_directory_path(request).acquire_file(InodeId{inode});
  const std::uint32_t access_mask = get_access_mask(info->flags);
  file->open_existing(request.get_caller_options(), access_mask);
  synchronize_kernel_size(request, *file, InodeId{inode});
  reply_open_file(request, std::move(file), *info, nullptr);
}

/// The arguments of a create request, which outlive libfuse's buffer.
struct Creation {
  Create call;
  CallOptions options;
  fuse_file_info info;
  Attributes attributes;  ///< Of the new file.
  TimePoint request_time;

  [[nodiscard]] EntryName get_name() const { return {call.location.base, call.location.path}; }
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
  auto file = get_directory_path(file_system).open_files.acquire_file(inode);
  // The kernel never discards this reply, so its size could drop the dirty pages of another handle.
  if (file->may_have_dirty_pages()) throw_errno(ESTALE);
  file->seed_attributes(found->attributes);
  file->open_existing(options, get_access_mask(info.flags));
  const auto reply = [&] {
    const fuse_entry_param entry = request.make_entry(creation.get_name(), {file->read_attributes(options)});
    reply_open_file(request, std::move(file), info, &entry);
  };
  if ((info.flags & O_TRUNC) == 0) return reply();
  run_after_change([&] {
    file->change_attributes(SetSize{inode, 0}, options,
                            [&] { return get_file_lock_fence(request, inode, {}); });
    reply();
  });
}

void reply_to_create(const Request& request, Creation& creation, const Result<InodeReply>& created) {
  if (has_status(created, Status::exists) && (creation.info.flags & O_EXCL) == 0)
    return open_raced_name(request, creation);
  if (has_status(created, Status::stale)) throw_errno(ENOENT);
  creation.attributes.inode = check_result(created).inode;
  run_after_change([&] {
    auto file = get_directory_path(request).open_files.acquire_file(created->inode);
    file->open_created(creation.options, creation.attributes, creation.call.writer, creation.request_time);
    const fuse_entry_param entry = request.make_entry(creation.get_name(), {creation.attributes});
    reply_open_file(request, std::move(file), creation.info, &entry);
  });
}

void send_create(const Request& request, Creation creation) {
  creation.request_time = BootClock::now();
  call_create_async(request, creation.call, creation.options,
                    [creation](const Request& completed, const Result<InodeReply>& created) mutable {
                      reply_to_create(completed, creation, created);
                    });
}

void handle_create(const Request& request, fuse_ino_t number, const char* name, mode_t mode,
                   fuse_file_info* info) {
  const InodeId directory{number};
  const WriterId writer = (get_access_mask(info->flags) & write_access) != 0 ? make_writer_id() : WriterId{};
  Creation creation{
      .call = {.location = {directory, name}, .mode = mode, .writer = writer, .umask = request.get_umask()},
      .options = request.get_caller_options(),
      .info = *info,
      .attributes = request.make_new_attributes({}, FileType::file, mode, directory)};
  send_create(request, std::move(creation));
}

}  // namespace

void add_open_operations(fuse_lowlevel_ops& operations) {
  operations.open = dispatch_blocking<handle_open>;
  operations.create = dispatch_nonblocking<handle_create>;
}

}  // namespace fieldlock::mount
