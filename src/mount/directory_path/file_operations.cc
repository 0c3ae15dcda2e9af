// The requests on open files.

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <memory>
#include <span>
#include <system_error>
#include <vector>

#include "common/protocol/permissions.h"
#include "mount/directory_path/caller_inspection.h"
#include "mount/directory_path/extension_guard.h"
#include "mount/directory_path/page_invalidation.h"
#include "mount/directory_path/size_growth.h"
#include "mount/directory_path/sqlite_locks.h"
#include "mount/directory_path/wal_index.h"
#include "mount/operations/lock_operations.h"

namespace fieldlock::mount {
namespace {

FileHandle& get_handle(const Request& request, const fuse_file_info& info) {
  return get_directory_path(request).file_handles.get_handle(info.fh);
}

/// The kernel names a lock owner in the reads and writes of direct I/O only.
bool is_cached_io(const fuse_file_info& info) { return info.lock_owner == 0; }

std::uint64_t get_max_kernel_size(const Request& request, fuse_ino_t inode) {
  return access_file_node(request.file_system, InodeId{inode},
                          [](FileNode& node) { return node.kernel_size.get_max_size(); });
}

/// For a page fault of SQLite, which a timeout would kill.
RequestDeadline get_page_fault_deadline(const Request& request) {
  return {request.start_time + std::chrono::days{1}, request.deadline.caller_thread_id};
}

void serve_read(const Request& request, fuse_ino_t inode, std::size_t max_bytes, off_t offset,
                fuse_file_info* info) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(max_bytes);
  const auto transfer =
      get_handle(request, *info)
          .file->start_page_transfer();  // NOLINT(bugprone-unused-local-non-trivial-variable)
  const auto read_bytes = [&] {
    // The writebacks of an index can keep the file for as long as an outage lasts.
    std::optional<DeadlineScope> scope;
    if (is_cached_io(*info) && is_wal_index_held(request, InodeId{inode}))
      scope.emplace(get_page_fault_deadline(request));
    return get_handle(request, *info)
        .file->read_bytes({buffer.get(), max_bytes}, offset, is_cached_io(*info),
                          get_max_kernel_size(request, inode), request.get_unchecked_options());
  };
  const std::size_t byte_count = is_cached_io(*info)
                                     ? read_without_padding(request, *get_handle(request, *info).file,
                                                            InodeId{inode}, offset, max_bytes, read_bytes)
                                     : read_bytes();
  // A failed page fault would kill SQLite. Its next lock call, or read of the database, reports the loss.
  if (is_cached_io(*info) && is_wal_index(request, InodeId{inode})) {
    drop_lost_wal_pages(request, InodeId{inode});
  } else {
    check_all_locks(request, InodeId{inode}, *info);
  }
  if (is_cached_io(*info))
    record_read_padding(request, *get_handle(request, *info).file, InodeId{inode}, offset,
                        offset + byte_count);
  // A short read lowers the kernel's size, and never raises it.
  if (is_cached_io(*info) && byte_count < max_bytes &&
      offset + byte_count < get_max_kernel_size(request, inode))
    report_size(request, InodeId{inode}, offset + byte_count);
  fuse_reply_buf(request.handle, buffer.get(), byte_count);
}

void handle_read(const Request& request, fuse_ino_t inode, std::size_t max_bytes, off_t offset,
                 fuse_file_info* info) {
  try {
    serve_read(request, inode, max_bytes, offset, info);
  } catch (const std::system_error& error) {
    if (!is_timeout(error.code().value()) || !is_database_locked(request, InodeId{inode}) ||
        !is_in_page_fault(request.deadline.caller_thread_id))
      throw;
    Request repeat = request;
    repeat.deadline = get_page_fault_deadline(request);
    const DeadlineScope scope{repeat.deadline};
    serve_read(repeat, inode, max_bytes, offset, info);
  }
}

std::optional<CapabilityProbe> take_capability_probe(const Request& request, fuse_ino_t inode) {
  return access_file_node(request.file_system, InodeId{inode}, [&](FileNode& node) {
    return node.take_capability_probe(request.deadline.caller_thread_id);
  });
}

void clear_privileges(const Request& request, OpenFile& file) {
  if (file.has_privileges_to_clear(request.get_unchecked_options()))
    file.clear_privileges(request.get_caller_options());
}

/// Precedes a writeback. Every process stores into the first page of LMDB's lock file before any other.
void record_lmdb_magic(const Request& request, InodeId inode, std::span<const char> bytes,
                       std::uint64_t offset) {
  constexpr std::uint32_t magic = 0xBEEFC0DE;
  if (offset != 0 || bytes.size() < sizeof(magic) || std::memcmp(bytes.data(), &magic, sizeof(magic)) != 0)
    return;
  access_file_node(request.file_system, inode, [](FileNode& node) { node.has_lmdb_magic = true; });
}

/// Returns whether `inode` is the lock file of an open LMDB environment. Like SQLite's index, that is shared
/// memory that nobody syncs, so the loss of its stores would not be noticed.
bool is_lmdb_lock_held(const Request& request, InodeId inode) {
  // Other programs use the name of MDB_NOSUBDIR too, for files that several mounts change in turn.
  const auto is_lock_name = [&](const EntryName& entry) {
    return entry.name == "lock.mdb" ||
           (entry.name.ends_with("-lock") &&
            access_file_node(request.file_system, inode,
                             [](const FileNode& node) { return node.has_lmdb_magic; }));
  };
  return !request.file_system.lock_owners.list_owners(inode).empty() &&
         std::ranges::any_of(request.file_system.file_names.list_names(inode), is_lock_name);
}

/// The kernel keeps the last page of a cached write locked until the reply if it lacks the rest of that page.
PageRange select_pages(const WriteRequest& write, std::uint64_t offset) {
  return {offset, write.offset + write.bytes.size(), /*may_be_locked=*/write.is_cached};
}

/// A write is refused with ESTALE if its offset may be an outdated size. The kernel then gets the current
/// size, so that a repeat can be told from an append.
void fail_write(const Request& request, InodeId inode, FileHandle& handle, const WriteRequest& write,
                int error_number) {
  FileSystem& file_system = request.file_system;
  const auto file = handle.file;  // The handle can be released after the reply.
  handle.appends.end_call();
  handle.has_refused_direct_part = write.part.is_continuation && !write.is_cached;
  file->record_failed_write(write);
  file->get_write_gate().end_request(write.caller_thread_id, /*may_continue=*/false);
  if (error_number == ESTALE) {
    access_file_node(file_system, inode, [](FileNode& node) {
      node.kernel_size.retire_passed_sizes();
      node.kernel_size.request_forced_report();
    });
  }
  // A mapping would still show the bytes of a cached write.
  const auto invalidation =
      start_invalidation(file_system, inode, *file, select_pages(write, write.offset), /*min_wait=*/{});
  request.reply_error(error_number);
  finish_invalidation(invalidation);
  try {
    if (error_number == ESTALE) raise_kernel_size(request, *file, inode);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the request has its reply.
  }
}

void handle_write(const Request& request, fuse_ino_t inode, const char* bytes, std::size_t byte_count,
                  off_t offset, fuse_file_info* info) {
  FileHandle& handle = get_handle(request, *info);
  OpenFile& file = *handle.file;
  const auto check_locks = [&] { check_all_locks(request, InodeId{inode}, *info); };
  if (info->writepage != 0) {
    const auto transfer = file.start_page_transfer();  // NOLINT(bugprone-unused-local-non-trivial-variable)
    const DeadlineScope scope{request.get_shared_deadline()};
    record_lmdb_magic(request, InodeId{inode}, {bytes, byte_count}, offset);
    // The kernel would report an error to the next close of any descriptor, and then send no flush request.
    file.write_back_pages(
        {bytes, byte_count}, offset, check_locks,
        is_wal_index_held(request, InodeId{inode}) || is_lmdb_lock_held(request, InodeId{inode}));
    // The kernel has zeroed the rest of the page, which may have had the bytes of a running write.
    const std::uint64_t end_offset = offset + byte_count;
    const bool is_overtaken =
        end_offset % ::getpagesize() != 0 && end_offset < get_max_kernel_size(request, inode);
    fuse_reply_write(request.handle, byte_count);
    if (is_overtaken) request.file_system.invalidate_pages(InodeId{inode}, static_cast<off_t>(end_offset), 1);
    return;
  }
  FileSystem& file_system = request.file_system;
  if (!is_cached_io(*info)) handle.may_write_directly = true;
  if (!handle.mode.uses_page_cache) file_system.refresher.wait_for_ownership(InodeId{inode});
  WriteRequest write{.bytes = {bytes, byte_count},
                     .offset = static_cast<std::uint64_t>(offset),
                     .has_append_mode = (info->flags & O_APPEND) != 0,
                     .size_match = access_file_node(file_system, InodeId{inode},
                                                    [&](FileNode& node) {
                                                      node.kernel_size.start_write(offset + byte_count);
                                                      return node.kernel_size.match_offset(offset);
                                                    }),
                     .is_cached = is_cached_io(*info),
                     .unpadded_size = get_unpadded_size(request, InodeId{inode}),
                     .caller_thread_id = request.deadline.caller_thread_id};
  const auto probe = handle.mode.uses_page_cache ? take_capability_probe(request, inode) : std::nullopt;
  if (probe) {
    write.read_count = probe->read_count;
    write.writeback_count = probe->writeback_count;
  }
  AppendTracker& appends = handle.appends;
  if (write.size_match != SizeMatch::impossible) {
    write.part =
        appends.track_request(write, InodeId{inode}, get_directory_path(file_system).has_write_counters);
  }
  WriteResult result;
  ExtensionGuard guard{request, file, InodeId{inode}};
  try {
    if (write.is_cached) file.get_write_gate().start_request();
    guard.restore_bytes(write, probe);
    // After a short write with O_DIRECT, the kernel sends the rest through the page cache.
    if (handle.has_refused_direct_part.exchange(false) && write.is_cached && (info->flags & O_DIRECT) != 0)
      throw_errno(ESTALE);
    clear_privileges(request, file);
    result = file.write_bytes(write, check_locks);
    // For O_SYNC and O_DSYNC, the kernel sends an fsync request only after a cached write.
    if (!write.is_cached && (info->flags & O_DSYNC) != 0)
      run_after_change([&] { file.sync_writes(handle.initial_error_count); });
  } catch (const std::system_error& error) {
    return fail_write(request, InodeId{inode}, handle, write, error.code().value());
  }
  if (result.byte_count < byte_count) appends.end_call();
  // The invalidation may wait for a read, which may wait for this call.
  file.get_write_gate().end_request(write.caller_thread_id,
                                    write.is_cached && may_be_split(write, ::getpagesize()));
  // The write would expose the zeros between the kernel's size and its offset.
  const std::uint64_t unpadded_size =
      std::min(write.unpadded_size, get_unpadded_size(request, InodeId{inode}));
  const bool has_gap = unpadded_size < std::min(write.offset, result.previous_size);
  std::vector<std::future<void>> threads;
  if (result.has_stale_pages || has_gap || result.byte_count != byte_count) {
    const bool may_wait_for_writeback =
        (result.has_concurrent_read || has_gap) && file.may_have_dirty_pages();
    threads.push_back(start_invalidation(file_system, InodeId{inode}, file,
                                         select_pages(write, has_gap ? unpadded_size : write.offset),
                                         may_wait_for_writeback ? writeback_request_delay : Duration{}));
  }
  // The pages at the append's true offset still have the bytes from before the truncation.
  if (result.is_moved_back) {
    threads.push_back(start_invalidation(file_system, InodeId{inode}, file,
                                         {result.previous_size, write.offset, write.is_cached},
                                         /*min_wait=*/{}));
  }
  // The kernel can lower its size during a direct write, if another mount has truncated the file since.
  if (result.is_moved_back || (!write.is_cached && get_unpadded_size(request, InodeId{inode}) <
                                                       std::min(write.unpadded_size, write.offset)))
    prepare_excess_size(request, file, InodeId{inode}, write, offset + result.byte_count, threads);
  guard.raise_size(offset + result.byte_count);
  record_kernel_write(request, InodeId{inode}, offset + result.byte_count);
  fuse_reply_write(request.handle, result.byte_count);
  std::ranges::for_each(threads, finish_invalidation);
}

void handle_fallocate(const Request& request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                      fuse_file_info* info) {
  take_capability_probe(request, inode);
  get_handle(request, *info)
      .file->get_write_gate()
      .end_request(request.deadline.caller_thread_id, /*may_continue=*/false);
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0)
    throw_errno(EOPNOTSUPP);
  OpenFile& file = *get_handle(request, *info).file;
  const Allocation allocation{mode, static_cast<std::uint64_t>(offset), static_cast<std::uint64_t>(length)};
  if (file.has_privileges_to_clear(request.get_unchecked_options())) {
    get_directory_path(request).store.check_allocation(allocation);
    clear_privileges(request, file);
  }
  file.allocate_range(allocation, [&] { check_all_locks(request, InodeId{inode}, *info); });
  // The kernel would zero parts of cached pages, which would then differ from their images.
  if ((mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0)
    request.file_system.invalidate_pages(InodeId{inode}, offset, length);
  if (const std::uint64_t unpadded_size = get_unpadded_size(request, InodeId{inode});
      unpadded_size < allocation.get_min_size()) {
    // If the reply raised the size, the kernel could zero bytes that a mapping has read since the
    // invalidation.
    if (file.may_have_dirty_pages()) {
      raise_kernel_size(request, file, InodeId{inode});
    } else {
      request.file_system.invalidate_pages(InodeId{inode}, static_cast<off_t>(unpadded_size), 0);
    }
  }
  record_kernel_write(request, InodeId{inode}, allocation.get_min_size());
  request.reply_ok();
}

void handle_flush(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  const FileHandle& handle = get_handle(request, *info);
  const auto close_locks = [&] {
    record_journal_loss(request, InodeId{inode}, info->fh);
    close_file_locks(request, InodeId{inode}, *info);
  };
  try {
    if (handle.mode.is_writable)
      run_after_change([&] { handle.file->flush_writes(handle.initial_error_count); });
  } catch (const std::system_error&) {
    close_locks();
    throw;
  }
  close_locks();
  request.reply_ok();
}

void handle_fsync(const Request& request, fuse_ino_t inode, int /*is_data_only*/, fuse_file_info* info) {
  const FileHandle& handle = get_handle(request, *info);
  // The writes are published later. The kernel also returns this error from a cached write with O_SYNC.
  run_after_change([&] {
    handle.file->sync_writes(handle.initial_error_count);
    check_all_locks(request, InodeId{inode}, *info);
  });
  request.reply_ok();
}

void handle_release(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  get_directory_path(request).retain_orphan(InodeId{inode}, get_handle(request, *info).file);
  // The rest may wait for the file. Until the reply, this request has one of the kernel's few slots for
  // background requests, which the reads of all files need.
  request.reply_ok();
  const DeadlineScope scope{request.get_shared_deadline()};
  release_file_locks(request, InodeId{inode}, *info);
  get_directory_path(request).file_handles.take_handle(info->fh);
}

}  // namespace

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.read = dispatch_blocking<handle_read, RequestKind::data>;
  operations.write = dispatch_blocking<handle_write, RequestKind::data>;
  operations.flush = dispatch_nonblocking<handle_flush, RequestKind::data>;
  operations.fsync = dispatch_blocking<handle_fsync, RequestKind::data>;
  operations.release = dispatch_nonblocking<handle_release, RequestKind::data>;
  operations.fallocate = dispatch_blocking<handle_fallocate, RequestKind::data>;
}

}  // namespace fieldlock::mount
