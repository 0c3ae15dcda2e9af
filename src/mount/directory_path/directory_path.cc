#include "mount/directory_path/directory_path.h"

#include <linux/fuse.h>

#include <tuple>
#include <utility>

#include "mount/caller/caller_state.h"
#include "mount/directory_path/size_growth.h"
#include "mount/directory_path/wal_index.h"
#include "mount/directory_path/writer_recovery.h"

namespace fieldlock::mount {
namespace {

/// FUSE_DIRECT_IO_ALLOW_MMAP, and the minor version of the protocol that introduced it.
constexpr std::uint64_t direct_io_mapping_flag = std::uint64_t{1} << 36U;
constexpr unsigned direct_io_mapping_version = 39;
/// That of Linux 6.12, the earliest whose source was checked for task_io_account_write.
constexpr unsigned write_counter_version = 41;
/// That of Linux 6.16 and 6.17. The latter moved the writeback of FUSE to iomap.
constexpr unsigned zeroing_writeback_version = 44;

/// Of the root. It describes this mount.
constexpr std::string_view poll_count_xattr_name = "fieldlock.write_lock_poll_count";

}  // namespace

DirectoryPath::DirectoryPath(const Cluster& cluster, FileSystem& mount, DataDirectory data_directory)
    : file_system(mount), store(std::move(data_directory)), removals(cluster) {
  reclaimer.emplace(cluster, *this);
}

DirectoryPath::~DirectoryPath() {
  reclaimer.reset();
  file_system.nodes.clear_content_states();
}

std::uint64_t DirectoryPath::negotiate_features(fuse_conn_info& connection) {
  has_write_counters = connection.proto_minor >= write_counter_version;
  has_zeroing_writeback = connection.proto_minor >= zeroing_writeback_version;
  can_map_direct_files = connection.proto_minor >= direct_io_mapping_version;
  return can_map_direct_files ? FUSE_INIT_EXT | direct_io_mapping_flag : 0;
}

void DirectoryPath::add_operations(fuse_lowlevel_ops& operations, SessionHooks& /*hooks*/) {
  add_open_operations(operations);
  add_file_operations(operations);
}

OpenFileTable::Reference DirectoryPath::acquire_file(InodeId inode) {
  auto file = open_files.acquire_file(inode);
  if (const auto attributes = file_system.nodes.find_attributes(inode)) file->seed_attributes(*attributes);
  return file;
}

void DirectoryPath::retain_orphan(InodeId inode, const OpenFileTable::Reference& file) {
  if (!file->is_changed_orphan()) return;
  access_file_node(file_system, inode, [&](FileNode& node) {
    if (!node.changed_orphan) node.changed_orphan = file;
  });
}

Attributes DirectoryPath::include_local_changes(const Request& request, const Attributes& attributes) {
  const auto file = open_files.find_file(attributes.inode);
  if (!file || !file->is_in_use()) return attributes;
  file->seed_attributes(attributes);
  return file->read_entry_attributes(attributes, request.get_unchecked_options());
}

void DirectoryPath::prepare_status(const Request& request, const Attributes& attributes, bool is_lookup,
                                   struct stat& status) {
  const InodeId inode = attributes.inode;
  if (request.is_from_refresher()) {
    status.st_size =
        static_cast<off_t>(select_refresher_size(request, inode, attributes.size->size, is_lookup));
  } else if (const auto file = open_files.find_file(inode); file && file->has_handles()) {
    prepare_size_reply(request, *file, inode, attributes.size->size);
  }
  if (!is_lookup) report_size(request, inode, status.st_size);
}

void DirectoryPath::record_entry(const Request& request, const EntryName& name, fuse_entry_param& entry) {
  record_sqlite_name(request, InodeId{entry.ino}, name);
  if (S_ISREG(entry.attr.st_mode)) report_size(request, InodeId{entry.ino}, entry.attr.st_size);
}

void DirectoryPath::serve_getattr(const Request& request, InodeId inode, const fuse_file_info* /*info*/) {
  const CallOptions options = request.get_unchecked_options();
  if (const auto file = open_files.find_file(inode)) {
    const auto reply = [&] {
      const Attributes attributes = acquire_file(inode)->read_attributes(options);
      // Any other caller than a stat may hold the inode's lock.
      if (file->has_handles() && !request.is_from_refresher() &&
          needs_size_correction(request, *file, inode) &&
          read_call_site(request.deadline.caller_thread_id) == CallSite::other) {
        synchronize_kernel_size(request, *file, inode);
        return reply_with_file_attributes(request, file->read_attributes(options));
      }
      reply_with_file_attributes(request, attributes);
    };
    // The open that has created a file sends this request after its commit.
    return file->is_created_by_mount() ? run_after_change(reply) : reply();
  }
  request.call_cluster_async(Stat{inode, Groups::all}, options,
                             [this, inode](const Request& completed, const Result<StatReply>& reply) {
                               if (!reply || !may_have_unpublished_tail(*reply->attributes.size))
                                 return reply_to_getattr(completed, inode, reply);
                               reply_with_file_attributes(completed, acquire_file(inode)->read_attributes(
                                                                         completed.get_unchecked_options()));
                             });
}

void DirectoryPath::prepare_link_reply(const Request& request, Attributes& attributes) {
  if (const auto file = open_files.find_file(attributes.inode)) {
    // The link has advanced the ctime by at least this much, so the next read replaces the count.
    Attributes linked_attributes = attributes;
    ++linked_attributes.link->ctime_ns;
    file->seed_attributes(linked_attributes);
  }
  std::ignore = report_forced_size(request, attributes);
}

void DirectoryPath::prepare_change(const Request& request, InodeId inode) {
  const auto file = open_files.find_file(inode);
  if (!file || !file->is_open_for_writing()) return;
  prepare_cached_write(request, *file, inode);
  access_file_node(file_system, inode, [&](FileNode& node) {
    node.record_capability_probe(request.deadline.caller_thread_id, file->get_read_count(),
                                 file->get_extension_tracker().get_writeback_count());
  });
}

std::optional<std::vector<Xattr>> DirectoryPath::read_final_xattrs(InodeId inode) {
  std::optional<FinalXattrs> final_xattrs = removals.read_final_xattrs(inode);
  return final_xattrs ? std::optional{std::move(final_xattrs->xattrs)} : std::nullopt;
}

std::optional<std::string> DirectoryPath::find_mount_xattr(std::string_view name) {
  if (name != poll_count_xattr_name) return std::nullopt;
  return std::to_string(open_files.get_write_lock_poll_count());
}

void report_size(const Request& request, InodeId inode, std::uint64_t size) {
  const SizeReport report{size, request.deadline.caller_thread_id, request.start_time,
                          request.file_system.contents->is_open_for_writing(inode)};
  access_file_node(request.file_system, inode,
                   [&](FileNode& node) { node.kernel_size.record_report(report, BootClock::now()); });
}

}  // namespace fieldlock::mount
