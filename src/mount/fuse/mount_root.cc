#include "mount/fuse/mount_root.h"

#include <linux/fuse.h>

#include <cstddef>
#include <cstring>
#include <utility>

namespace fieldlock::mount {
namespace {

static_assert(std::to_underlying(root_inode) == FUSE_ROOT_ID);

InodeId mount_root = root_inode;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

void translate_field(std::span<char> field) {
  InodeId node{};
  std::memcpy(&node, field.data(), sizeof node);
  if (node == root_inode) std::memcpy(field.data(), &mount_root, sizeof mount_root);
}

}  // namespace

void set_mount_root(InodeId directory) { mount_root = directory; }

InodeId get_mount_root() { return mount_root; }

std::uint64_t to_node_id(InodeId inode) {
  return inode == mount_root ? FUSE_ROOT_ID : std::to_underlying(inode);
}

void translate_root_node(std::span<char> request) {
  if (mount_root == root_inode) return;
  fuse_in_header header{};
  std::memcpy(&header, request.data(), sizeof header);
  translate_field(request.subspan(offsetof(fuse_in_header, nodeid)));
  // The arguments of both start with the new directory.
  if (header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2)
    translate_field(request.subspan(sizeof header));
}

}  // namespace fieldlock::mount
