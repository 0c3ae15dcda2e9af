#include "mount/store_path/inode_opener.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <limits>
#include <tuple>

#include "mount/caller/privileges.h"
#include "mount/caller/proc_directory.h"
#include "mount/inode_cache/inode_descriptors.h"

namespace fieldlock::mount {
namespace {

constexpr int open_flags = O_RDONLY | O_CLOEXEC;

}  // namespace

InodeOpener::InodeOpener(FileSystem& file_system)
    : locator_(file_system.locator),
      can_open_by_handle_(can_open_by_handle()),
      node_directory_(file_system.placeholders.allocate_inode()) {}

Descriptor InodeOpener::open_inode(InodeId inode, const std::vector<pid_t>& thread_ids) const {
  if (const Descriptor root = locator_.open_root(); root.is_open()) {
    // A descriptor beneath a clone does not make the user's unmount fail. Cloning needs CAP_SYS_ADMIN.
    const Descriptor clone{::open_tree(root.get(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)};
    return open_beneath(clone.is_open() ? clone : root, inode);
  }
  for (const pid_t thread_id : thread_ids) {
    const Descriptor node{open_thread_descriptor(thread_id, locator_.get_device(), inode)};
    if (node.is_open())
      return Descriptor{
          ::open(fmt::format("{}/self/fd/{}", get_proc_directory(), node.get()).c_str(), open_flags)};
  }
  errno = ESTALE;
  return {};
}

Descriptor InodeOpener::open_beneath(const Descriptor& root, InodeId inode) const {
  if (has_node_directory()) {
    const std::string path = fmt::format("{}/{}", node_directory_name_, std::to_underlying(inode));
    return Descriptor{::openat(root.get(), path.c_str(), open_flags)};
  }
  if (::unshare(CLONE_FS) != 0 || ::fchdir(root.get()) != 0) return {};
  Descriptor file{open_node(inode, open_flags)};
  const int error_number = errno;
  std::ignore = ::chdir("/");
  errno = error_number;
  return file;
}

void InodeOpener::cache_node_directory() const {
  const Descriptor directory{
      ::openat(locator_.open_root().get(), node_directory_name_.c_str(), O_PATH | O_CLOEXEC)};
}

void InodeOpener::reply_with_node_directory(const Request& request) const {
  const Attributes attributes{.inode = node_directory_,
                              .type = FileType::directory,
                              .ownership = OwnershipGroup{.mode = S_IXUSR},
                              .link = LinkGroup{.link_count = 1}};
  request.file_system.nodes.add_reference({attributes});
  const fuse_entry_param entry{.ino = std::to_underlying(node_directory_),
                               .attr = convert_attributes(attributes, /*device_number=*/0),
                               .entry_timeout = std::numeric_limits<std::int32_t>::max()};
  fuse_reply_entry(request.handle, &entry);
}

}  // namespace fieldlock::mount
