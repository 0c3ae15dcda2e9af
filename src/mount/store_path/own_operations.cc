// The requests with which the mount opens its own descriptors. A recall waits for them, so they check nothing
// and never call the cluster.

#include <charconv>
#include <string_view>

#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

/// The handlers of all other callers. They are the same for every mount.
fuse_lowlevel_ops shared_operations;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

StorePath& get_path(fuse_req_t handle) {
  return get_store_path(*static_cast<FileSystem*>(fuse_req_userdata(handle)));
}

bool is_own_request(fuse_req_t handle) { return get_path(handle).is_own_thread(fuse_req_ctx(handle)->pid); }

/// Returns the last reported attributes, with the size that the kernel must have.
struct stat get_own_status(const Request& request, InodeId inode) {
  const auto file = get_store_path(request).find_file(inode);
  const std::uint64_t size = file ? file->get_pages().get_entry_size(FileCaller{request}) : 0;
  Attributes attributes =
      request.file_system.nodes.access_node(inode, [](const Node& node) { return node.attributes; });
  preserve_link_count(request, attributes, /*is_applied=*/true);
  struct stat status = convert_attributes(attributes, /*device_number=*/0);
  if (file) status.st_size = static_cast<off_t>(size);
  return status;
}

void look_up_node(const Request& request, fuse_ino_t parent, const char* name) {
  StorePath& path = get_store_path(request);
  if (InodeId{parent} == get_mount_root()) return path.get_opener().reply_with_node_directory(request);
  const std::string_view digits{name};
  fuse_entry_param entry{};
  std::from_chars(digits.begin(), digits.end(), entry.ino);
  const InodeId inode{entry.ino};
  if (!is_own_request(request.handle) || !path.find_file(inode)) throw_errno(ENOENT);
  entry.attr = get_own_status(request, inode);
  if (!request.file_system.nodes.repeat_reference(inode)) throw_errno(ENOENT);
  request.file_system.file_names.add_reference(inode, {}, request.start_time);
  fuse_reply_entry(request.handle, &entry);
}

void dispatch_lookup(fuse_req_t handle, fuse_ino_t parent, const char* name) {
  if (get_path(handle).get_opener().is_node_lookup(InodeId{parent}, name))
    return dispatch_nonblocking<look_up_node>(handle, parent, name);
  shared_operations.lookup(handle, parent, name);
}

void get_own_attributes(const Request& request, fuse_ino_t inode) {
  // A directory's node lacks its statistics, so the kernel must discard them.
  if (InodeId{inode} == get_mount_root())
    request.file_system.invalidate_pages(get_mount_root(), /*offset=*/-1, 0);
  const struct stat status = get_own_status(request, InodeId{inode});
  fuse_reply_attr(request.handle, &status, /*attr_timeout=*/0);
}

void dispatch_getattr(fuse_req_t handle, fuse_ino_t inode, fuse_file_info* info) {
  if (is_own_request(handle) || (info != nullptr && info->fh == StorePath::own_handle))
    return dispatch_nonblocking<get_own_attributes>(handle, inode);
  shared_operations.getattr(handle, inode, info);
}

void dispatch_access(fuse_req_t handle, fuse_ino_t inode, int mask) {
  if (!is_own_request(handle)) return shared_operations.access(handle, inode, mask);
  fuse_reply_err(handle, 0);
}

}  // namespace

void add_own_operations(fuse_lowlevel_ops& operations) {
  shared_operations = operations;
  operations.lookup = dispatch_lookup;
  operations.getattr = dispatch_getattr;
  operations.access = dispatch_access;
}

}  // namespace fieldlock::mount
