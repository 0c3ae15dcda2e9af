#pragma once

#include <sys/statvfs.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "contents/file/threaded_file.h"
#include "mount/fuse/handle_table.h"
#include "mount/operations/file_system.h"
#include "mount/page_cache/cached_file.h"
#include "mount/page_cache/fuse_kernel.h"
#include "mount/store_path/inode_opener.h"
#include "mount/store_path/store_file.h"

namespace fieldlock::mount {

struct SavedStore;

/// One open file description. It keeps its file beyond the kernel's FORGET, which can overtake the release.
struct StoreHandle {
  std::shared_ptr<StoreFile> file;
  contents::HandleId id{};
  bool is_writable = false;
  InodeId inode{};
  std::shared_ptr<void> retained_handle{};  ///< See Client::retain_handle.
};

/// Keeps contents as immutable objects in the cluster's content store. Its handlers check permissions and
/// file locks, and leave the kernel's pages and sizes to a page_cache::CachedFile. Methods are thread-safe
/// and throw std::system_error. `handle` is the `fh` of an open file.
class StorePath {
 public:
  /// The `fh` of the mount's own descriptors.
  static constexpr std::uint64_t own_handle = 0;

  StorePath(FileSystem& file_system, std::unique_ptr<contents::ContentService> service);
  StorePath(const StorePath&) = delete;
  StorePath& operator=(const StorePath&) = delete;
  ~StorePath();

  /// Follows the end of the session. Publishes the buffered changes of all files.
  [[nodiscard]] OrError<> publish_all_files();

  void negotiate_features(fuse_conn_info& connection);
  /// Adds the handlers that open, read and write files. It follows the addition of all others.
  void add_operations(fuse_lowlevel_ops& operations, SessionHooks& hooks);
  [[nodiscard]] struct statvfs read_usage();

  /// Must precede the first request.
  void set_device(int device) { kernel_.set_device(device); }
  [[nodiscard]] std::size_t get_handle_count() { return handles_.get_handle_count(); }

  // --- The handover to another process, in saved_store.cc.

  /// Counts the work on the kernel's pages that runs outside requests.
  [[nodiscard]] std::size_t get_task_count() { return kernel_.get_task_count(); }
  /// Needs a mount without requests and tasks, and settled files.
  [[nodiscard]] SavedStore save_state();
  /// Follows the restoration of the nodes.
  void restore_state(const SavedStore& saved);

  // --- Attributes of regular files.

  [[nodiscard]] bool is_in_use(InodeId inode);
  [[nodiscard]] bool is_open_for_writing(InodeId inode);
  /// Precedes a reply with `entry`, of any type, once that has a node. It may change the size.
  void record_entry(const Request& request, fuse_entry_param& entry);
  // These two reply. `info` is null for a call without a descriptor.
  void serve_getattr(const Request& request, InodeId inode, const fuse_file_info* info);
  void serve_setattr(const Request& request, InodeId inode, AttributeChange change,
                     const fuse_file_info* info);
  /// Follows a link. The kernel never discards the `attributes` of that reply.
  void prepare_link_reply(const Request& request, Attributes& attributes);
  /// Precedes the reply to a request for security.capability. A cached write, an allocation or a truncation
  /// follows.
  void prepare_change(const Request& request, InodeId inode);

  // --- File locks.

  /// Returns a number that rises whenever this mount loses changes to the file.
  [[nodiscard]] std::uint64_t get_error_count(std::uint64_t handle) {
    return get_handle(handle).file->get_error_count();
  }
  [[nodiscard]] bool is_writable(std::uint64_t handle) { return get_handle(handle).is_writable; }
  /// Precedes the release of a range. It throws nothing: any loss raises the error count. Returns false
  /// if the writes wait for space.
  bool publish_writes(const Request& request, std::uint64_t handle);
  /// Follows the acquisition of `lock`, and makes the writes of other mounts visible.
  void refresh_contents(const Request& request, const FileLock& lock, std::uint64_t handle);

  // --- For its handlers.

  [[nodiscard]] contents::ContentService& get_service() const { return *service_; }
  [[nodiscard]] const InodeOpener& get_opener() const { return opener_; }
  /// Returns null unless the kernel knows `inode` as a regular file.
  [[nodiscard]] std::shared_ptr<StoreFile> find_file(InodeId inode);
  /// Throws ESTALE instead.
  [[nodiscard]] std::shared_ptr<StoreFile> get_file(InodeId inode);
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const { return kernel_.is_own_thread(thread_id); }

  /// Returns the `fh` for `handle`, which the file's pages have opened.
  [[nodiscard]] std::uint64_t add_handle(const Request& request, InodeId inode, StoreHandle handle);
  [[nodiscard]] const StoreHandle& get_handle(std::uint64_t handle) { return handles_.get_handle(handle); }
  void close_handle(std::uint64_t handle);
  /// Also accepts own_handle.
  [[nodiscard]] StoreHandle resolve_handle(const Request& request, InodeId inode, std::uint64_t handle);

  /// Returns the value of `result`, or logs the cause of an EIO and throws.
  template <class Value>
  Value check_file_result(contents::FileResult<Value> result) {
    if (!result) throw_file_error(result.error());
    if constexpr (!std::is_void_v<Value>) return std::move(*result);
  }

 private:
  [[noreturn]] void throw_file_error(const contents::FileError& error);

  FileSystem& file_system_;
  const std::unique_ptr<contents::ContentService> service_;
  const InodeOpener opener_{file_system_};
  page_cache::FuseKernel kernel_;
  const page_cache::MountContext context_;
  HandleTable<StoreHandle> handles_;
  std::once_flag node_directory_flag_;
  std::mutex log_mutex_;
  TimePoint next_log_time_ = TimePoint::min();
};

inline StorePath& get_store_path(FileSystem& file_system) { return *file_system.contents; }
inline StorePath& get_store_path(const Request& request) { return get_store_path(request.file_system); }

/// The waits of a request for its file. They may need further requests of the kernel, and so further threads.
class FileCaller : public page_cache::Caller {
 public:
  explicit FileCaller(const Request& request);

 private:
  RequestLoop::NestedWait nested_wait_;
};

/// The name in a create request that the kernel has sent as FUSE_TMPFILE.
inline constexpr std::string_view tmpfile_name = "/";

void add_store_open_operations(fuse_lowlevel_ops& operations);
void add_store_file_operations(fuse_lowlevel_ops& operations);
/// Lets the lookups, getattrs and access checks of the mount's own descriptors bypass the cluster.
void add_own_operations(fuse_lowlevel_ops& operations);

}  // namespace fieldlock::mount
