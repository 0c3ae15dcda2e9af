#include "mount/inode_cache/inode_descriptors.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "common/base/stat_numbers.h"
#include "mount/caller/proc_directory.h"
#include "mount/fuse/mount_root.h"

namespace fieldlock::mount {
namespace {

/// A struct file_handle as fuse_encode_fh fills it.
struct NodeHandle {
  unsigned byte_count = 3 * sizeof(std::uint32_t);
  int type = 0x81;
  std::array<std::uint32_t, 3> words{};  ///< The halves of the node id, and the generation.
};

}  // namespace

int open_node(InodeId inode, int flags) {
  const std::uint64_t node_id = to_node_id(inode);
  NodeHandle handle{
      .words = {static_cast<std::uint32_t>(node_id >> 32U), static_cast<std::uint32_t>(node_id)}};
  return ::open_by_handle_at(AT_FDCWD, reinterpret_cast<file_handle*>(&handle), flags);
}

void close_descriptor(int descriptor) {
  if (descriptor >= 0) ::syscall(SYS_close, descriptor);
}

bool is_inode(int directory, const char* name, dev_t device, InodeId inode) {
  struct statx status{};
  return ::statx(directory, name, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
         to_inode_id(status.stx_ino) == inode &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == device;
}

int open_thread_descriptor(pid_t thread_id, dev_t device, InodeId inode) {
  if (thread_id == 0) return -1;
  const auto open_name = [](int parent, const char* name, int flags) {
    return static_cast<int>(::syscall(SYS_openat, parent, name, flags | O_CLOEXEC));
  };
  const int directory =
      open_name(AT_FDCWD, fmt::format("{}/{}/fd", get_proc_directory(), thread_id).c_str(), O_DIRECTORY);
  const absl::Cleanup cleanup{[&] { close_descriptor(directory); }};
  alignas(dirent64) std::array<char, 4096> buffer{};
  for (ssize_t byte_count = 0; (byte_count = ::getdents64(directory, buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < byte_count;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(&buffer.at(offset));
      offset += entry.d_reclen;
      if (!is_inode(directory, &entry.d_name[0], device, inode)) continue;
      // The process may have replaced that descriptor since.
      const int node = open_name(directory, &entry.d_name[0], O_PATH);
      if (is_inode(node, "", device, inode)) return node;
      close_descriptor(node);
    }
  }
  return -1;
}

}  // namespace fieldlock::mount
