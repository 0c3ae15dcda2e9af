// The requests on open files.

#include <fcntl.h>
#include <sys/uio.h>

#include <climits>
#include <string>
#include <utility>
#include <vector>

#include "mount/operations/lock_checks.h"
#include "mount/operations/lock_operations.h"
#include "mount/store_path/privilege_removal.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

/// The kernel names a lock owner in the reads and writes of direct I/O only.
bool is_direct_io(const fuse_file_info& info) { return info.lock_owner != 0; }

void reply_with_slices(const Request& request, const contents::ByteSlices& slices) {
  if (slices.size() >= IOV_MAX) {
    const std::string bytes = contents::join_slices(slices);
    fuse_reply_buf(request.handle, bytes.data(), bytes.size());
    return;
  }
  std::vector<iovec> parts;
  parts.reserve(slices.size());
  for (const contents::ByteSlice& slice : slices)
    parts.push_back({const_cast<char*>(slice.bytes.data()), slice.bytes.size()});  // NOLINT(*-const-cast)
  fuse_reply_iov(request.handle, parts.data(), static_cast<int>(parts.size()));
}

void handle_read(const Request& request, fuse_ino_t inode, std::size_t max_bytes, off_t offset,
                 fuse_file_info* info) {
  StorePath& path = get_store_path(request);
  const StoreHandle handle = path.resolve_handle(request, InodeId{inode}, info->fh);
  if (info->fh != StorePath::own_handle) {
    check_file_locks(request, InodeId{inode}, *info);
    if (!is_direct_io(*info)) check_range_owners(request, InodeId{inode});
  }
  reply_with_slices(request, path.check_file_result(handle.file->get_pages().read_bytes(
                                 FileCaller{request}, handle.id, offset, max_bytes, is_direct_io(*info))));
}

void handle_write(const Request& request, fuse_ino_t number, const char* bytes, std::size_t byte_count,
                  off_t offset, fuse_file_info* info) {
  page_cache::WriteRequest write{.offset = static_cast<std::uint64_t>(offset),
                                 .bytes = {bytes, byte_count},
                                 .has_append_flag = (info->flags & O_APPEND) != 0,
                                 .is_direct = is_direct_io(*info),
                                 .ticket = page_cache::FuseKernel::take_write_ticket()};
  StorePath& path = get_store_path(request);
  const InodeId inode{number};
  const StoreHandle handle = path.get_handle(info->fh);
  write.handle = handle.id;
  FileCaller caller{request};
  if (info->writepage != 0) {
    // The kernel can name the thread that has triggered the writeback, whose signals must not end it.
    caller.wait.deadline.reset();
    caller.wait.is_cancelled = std::bind_front(is_caller_cancelled, /*thread_id=*/0);
    write.fences = list_writeback_fences(request, inode);
    path.check_file_result(handle.file->get_pages().write_back_pages(caller, std::move(write)));
  } else {
    if (write.is_direct) request.file_system.refresher.wait_for_ownership(inode);
    write.fences = confirm_write_fences(request, inode, *info);
    write.privilege_remover = prepare_privilege_removal(request, inode);
    path.check_file_result(handle.file->get_pages().write_bytes(caller, std::move(write)));
  }
  fuse_reply_write(request.handle, byte_count);
}

void handle_fallocate(const Request& request, fuse_ino_t number, int mode, off_t offset, off_t length,
                      fuse_file_info* info) {
  StorePath& path = get_store_path(request);
  const InodeId inode{number};
  const StoreHandle handle = path.resolve_handle(request, inode, info->fh);
  const auto fences = confirm_write_fences(request, inode, *info);
  run_clearing_privileges(request, inode, [&] {
    path.check_file_result(handle.file->get_pages().allocate_range(FileCaller{request}, handle.id, mode,
                                                                   offset, length, fences));
  });
  request.reply_ok();
}

void handle_lseek(const Request& request, fuse_ino_t inode, off_t offset, int whence, fuse_file_info* info) {
  if (whence != SEEK_DATA && whence != SEEK_HOLE) throw_errno(EINVAL);
  if (offset < 0) throw_errno(ENXIO);
  StorePath& path = get_store_path(request);
  const StoreHandle handle = path.resolve_handle(request, InodeId{inode}, info->fh);
  const std::uint64_t found_offset = path.check_file_result(handle.file->get_pages().seek_offset(
      FileCaller{request}, handle.id, offset,
      whence == SEEK_DATA ? contents::SeekTarget::data : contents::SeekTarget::hole));
  fuse_reply_lseek(request.handle, static_cast<off_t>(found_offset));
}

void handle_flush(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  if (info->fh == StorePath::own_handle) return request.reply_ok();
  StorePath& path = get_store_path(request);
  const StoreHandle& handle = path.get_handle(info->fh);
  const auto result =
      handle.file->get_pages().flush_handle(FileCaller{request}, handle.id, /*is_sync=*/false);
  close_file_locks(request, InodeId{inode}, *info);
  path.check_file_result(result);
  request.reply_ok();
}

void handle_fsync(const Request& request, fuse_ino_t inode, int /*is_data_only*/, fuse_file_info* info) {
  StorePath& path = get_store_path(request);
  const StoreHandle handle = path.resolve_handle(request, InodeId{inode}, info->fh);
  path.check_file_result(
      handle.file->get_pages().flush_handle(FileCaller{request}, handle.id, /*is_sync=*/true));
  check_file_locks(request, InodeId{inode}, *info);
  request.reply_ok();
}

void handle_release(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  if (info->fh != StorePath::own_handle) {
    Request release = request;
    release.deadline = request.get_shared_deadline();
    const DeadlineScope scope{release.deadline};
    release_file_locks(release, InodeId{inode}, *info);
    get_store_path(request).close_handle(info->fh);
  }
  request.reply_ok();
}

}  // namespace

void add_store_file_operations(fuse_lowlevel_ops& operations) {
  operations.read = dispatch_nonblocking<handle_read, RequestKind::data>;
  operations.write = dispatch_nonblocking<handle_write, RequestKind::data>;
  operations.fallocate = dispatch_nonblocking<handle_fallocate, RequestKind::data>;
  operations.lseek = dispatch_nonblocking<handle_lseek, RequestKind::data>;
  operations.flush = dispatch_nonblocking<handle_flush, RequestKind::data>;
  operations.fsync = dispatch_nonblocking<handle_fsync, RequestKind::data>;
  operations.release = dispatch_nonblocking<handle_release, RequestKind::data>;
}

}  // namespace fieldlock::mount
