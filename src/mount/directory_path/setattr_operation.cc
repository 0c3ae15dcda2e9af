// The request that changes the attributes of a regular file.

#include <future>
#include <tuple>

#include "mount/directory_path/caller_inspection.h"
#include "mount/directory_path/size_growth.h"
#include "mount/directory_path/sqlite_locks.h"

namespace fieldlock::mount {
namespace {

void reply_to_setattr(const Request& request, Attributes attributes, bool is_truncation) {
  // NOLINTNEXTLINE(bugprone-unused-local-non-trivial-variable): its destructor follows the reply.
  const std::future<void> store = report_forced_size(request, attributes, is_truncation);
  request.reply_changed_attributes(attributes);
}

/// Returns the attributes after `change`.
Attributes apply_change(const Request& request, InodeId inode, const AttributeChange& change,
                        const fuse_file_info& info) {
  FileSystem& file_system = request.file_system;
  const auto file = std::holds_alternative<SetSize>(change)
                        ? get_directory_path(file_system).acquire_file(inode)
                        : get_directory_path(file_system).open_files.find_file(inode);
  if (!file) return change_attributes(request, inode, change);
  const CallOptions options = request.get_caller_options();
  // The open file would take this request for the kernel's removal of setuid before a write.
  if (const auto* chown = std::get_if<Chown>(&change); chown != nullptr && !chown->uid && !chown->gid) {
    const pid_t thread_id = request.deadline.caller_thread_id;
    if (is_in_chown(thread_id) &&
        has_status(request.try_call_cluster(*chown, options), Status::not_permitted))
      throw_errno(EPERM);
    // A local file system checks the size before that removal.
    if (const auto allocation = find_allocation(thread_id))
      get_directory_path(file_system).store.check_allocation(*allocation);
  }
  Attributes attributes;
  const auto change_file = [&] {
    attributes =
        file->change_attributes(change, options, [&] { return get_file_lock_fence(request, inode, info); });
  };
  std::holds_alternative<SetSize>(change) ? run_truncation(request, inode, change_file) : change_file();
  get_directory_path(file_system).retain_orphan(inode, file);
  return attributes;
}

/// After a failed direct write, fuse_direct_IO truncates the file to the size that the kernel last saw, and
/// ignores the error. That would remove what other mounts have appended since. The request equals an
/// ftruncate's. `probe` is the caller's, if it has one.
bool may_be_write_rollback(const Request& request, InodeId inode, const FileHandle& handle,
                           std::uint64_t size, const std::optional<CapabilityProbe>& probe) {
  const SizeMatch match = access_file_node(
      request.file_system, inode, [&](FileNode& node) { return node.kernel_size.match_offset(size); });
  if (match == SizeMatch::impossible) return false;
  if (const auto is_ftruncate = check_ftruncate_call(request.deadline.caller_thread_id))
    return !*is_ftruncate;
  if (probe && size < probe->min_size) return false;
  if (handle.may_write_directly) return true;
  // No request shows an O_DIRECT that fcntl has set, until a write with it reaches the mount.
  const std::uint64_t unpadded_size = access_file_node(
      request.file_system, inode, [](FileNode& node) { return node.kernel_size.get_unpadded_size(); });
  return unpadded_size <= size &&
         size <= handle.file->read_attributes(request.get_unchecked_options()).size->size;
}

/// Changes no size, so it cannot undo a concurrent append. Throws ESTALE unless the file has `size`.
void reply_without_truncation(const Request& request, InodeId inode, const fuse_file_info& info,
                              std::uint64_t size) {
  const FileHandle& handle = get_directory_path(request).file_handles.get_handle(info.fh);
  OpenFile& file = *handle.file;
  if (file.read_attributes(request.get_unchecked_options()).size->size != size) throw_errno(ESTALE);
  if (file.has_privileges_to_clear(request.get_unchecked_options()))
    file.clear_privileges(request.get_caller_options());
  // An empty write sets the mtime, as the ftruncate would.
  if (!handle.may_write_directly)
    std::ignore = file.write_bytes({}, [&] { check_all_locks(request, inode, info); });
  run_after_change([&] {
    reply_to_setattr(request, file.read_attributes(request.get_unchecked_options()),
                     /*is_truncation=*/true);
  });
}

}  // namespace

void DirectoryPath::serve_setattr(const Request& request, InodeId inode, AttributeChange change,
                                  const fuse_file_info* info) {
  const pid_t thread_id = request.deadline.caller_thread_id;
  const auto probe = access_file_node(file_system, inode,
                                      [&](FileNode& node) { return node.take_capability_probe(thread_id); });
  if (const auto file = open_files.find_file(inode))
    file->get_write_gate().end_request(thread_id, /*may_continue=*/false);
  if (request.is_from_refresher()) {
    return reply_to_setattr(request, acquire_file(inode)->read_attributes(request.get_unchecked_options()),
                            /*is_truncation=*/false);
  }
  const fuse_file_info lock_info = info != nullptr ? *info : fuse_file_info{};
  auto* set_size = std::get_if<SetSize>(&change);
  if (set_size != nullptr) {
    set_size->is_open_for_writing = info != nullptr && is_writable(info->fh);
    check_all_locks(request, inode, lock_info);
    if (set_size->is_open_for_writing &&
        may_be_write_rollback(request, inode, file_handles.get_handle(lock_info.fh), set_size->size, probe))
      return reply_without_truncation(request, inode, lock_info, set_size->size);
  }
  // A later writeback of an earlier store would replace the mtime.
  if (const auto file = open_files.find_file(inode);
      std::holds_alternative<SetTimes>(change) && file && file->may_have_dirty_pages()) {
    file_system.invalidate_pages(inode, 0, 0);
  }
  // The call that times out may follow the change.
  run_after_change([&] {
    reply_to_setattr(request, apply_change(request, inode, change, lock_info), set_size != nullptr);
  });
}

}  // namespace fieldlock::mount
