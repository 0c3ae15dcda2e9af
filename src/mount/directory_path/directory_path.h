#pragma once

#include <atomic>
#include <optional>

#include "mount/directory_path/append_tracker.h"
#include "mount/directory_path/content_store.h"
#include "mount/directory_path/file_node.h"
#include "mount/directory_path/open_file_table.h"
#include "mount/directory_path/reclaimer.h"
#include "mount/directory_path/sqlite_owners.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// One open file description.
struct FileHandle {
  FileHandle(OpenFileTable::Reference open_file, HandleMode handle_mode)
      : file(std::move(open_file)), mode(handle_mode), initial_error_count(file->add_handle(mode)) {}
  FileHandle(const FileHandle&) = delete;
  FileHandle& operator=(const FileHandle&) = delete;
  ~FileHandle() { file->remove_handle(mode); }

  std::shared_ptr<void>
      retained_handle;  ///< See Client::retain_handle. It outlives the calls that `file` makes last.
  OpenFileTable::Reference file;
  HandleMode mode;
  std::uint64_t initial_error_count;
  AppendTracker appends;
  /// It has direct I/O, or was seen with O_DIRECT. The kernel may then truncate the file after a failed
  /// write.
  std::atomic<bool> may_write_directly = !mode.uses_page_cache;
  std::atomic<bool> has_refused_direct_part = false;  ///< The previous write request was one, of an append.
};

/// Keeps contents as mutable files in a data directory, for a cluster without a content store.
struct DirectoryPath final : ContentPath {
  DirectoryPath(const Cluster& cluster, FileSystem& mount, DataDirectory data_directory);
  ~DirectoryPath() override;

  std::uint64_t negotiate_features(fuse_conn_info& connection) override;
  void add_operations(fuse_lowlevel_ops& operations, SessionHooks& hooks) override;
  struct statvfs read_usage(const Request& /*request*/) override { return store.get_usage(); }
  bool is_in_use(InodeId inode) override { return open_files.find_file(inode) != nullptr; }
  bool is_open_for_writing(InodeId inode) override { return open_files.is_open_for_writing(inode); }
  void prepare_mknod(Create& /*call*/) override {}
  Attributes include_local_changes(const Request& request, const Attributes& attributes) override;
  void prepare_status(const Request& request, const Attributes& attributes, bool is_lookup,
                      struct stat& status) override;
  void record_entry(const Request& request, const EntryName& name, fuse_entry_param& entry) override;
  void serve_getattr(const Request& request, InodeId inode, const fuse_file_info* info) override;
  void serve_setattr(const Request& request, InodeId inode, AttributeChange change,
                     const fuse_file_info* info) override;
  void prepare_link_reply(const Request& request, Attributes& attributes) override;
  void prepare_change(const Request& request, InodeId inode) override;
  std::uint64_t get_error_count(std::uint64_t handle) override {
    return file_handles.get_handle(handle).file->get_error_count();
  }
  bool is_writable(std::uint64_t handle) override { return file_handles.get_handle(handle).mode.is_writable; }
  void publish_writes(const Request& request, InodeId inode, std::uint64_t handle) override;
  void refresh_contents(const Request& request, const FileLock& lock, std::uint64_t handle) override;
  bool has_lock_fences() const override { return false; }
  std::optional<std::vector<Xattr>> read_final_xattrs(InodeId inode) override;
  std::optional<std::string> find_mount_xattr(std::string_view name) override;
  void run_removal(const Request& request, const EntryName& name, absl::FunctionRef<void()> change) override;
  void prepare_lock_call(const Request& request, const FileLock& lock, bool should_wait) override;
  bool defers_write_error(const FileLock& unlock) override;
  void adjust_lock_outcome(const Request& request, const FileLock& lock, LockOutcome& outcome) override;
  void record_lock(const Request& request, const FileLock& lock) override;

  /// The file continues as an orphan if the cluster has removed it since the kernel's lookup.
  [[nodiscard]] OpenFileTable::Reference acquire_file(InodeId inode);
  /// Keeps `file` until the kernel forgets `inode`, if it is a changed orphan.
  void retain_orphan(InodeId inode, const OpenFileTable::Reference& file);

  FileSystem& file_system;
  const ContentStore store;
  RemovalReader removals;
  OpenFileTable open_files{file_system.client, store, removals, file_system.call_timeout};
  HandleTable<FileHandle> file_handles;
  SqliteOwners sqlite_owners{file_system.lock_owners};
  /// The kernel permits shared mappings of files with direct I/O, as Linux does from version 6.6.
  std::atomic<bool> can_map_direct_files = false;
  /// The kernel counts the write calls on this mount in /proc/TID/io.
  std::atomic<bool> has_write_counters = false;
  /// The kernel may zero the last page beyond its size at a writeback. See ExtensionTracker.
  std::atomic<bool> has_zeroing_writeback = false;
  std::optional<Reclaimer> reclaimer;
};

inline DirectoryPath& get_directory_path(FileSystem& file_system) {
  return static_cast<DirectoryPath&>(
      *file_system.contents);  // NOLINT(*-static-cast-downcast): its handlers call this.
}
inline DirectoryPath& get_directory_path(const Request& request) {
  return get_directory_path(request.file_system);
}

/// Must precede each reply from which the kernel takes the size of a regular file.
void report_size(const Request& request, InodeId inode, std::uint64_t size);

void add_open_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);

}  // namespace fieldlock::mount
