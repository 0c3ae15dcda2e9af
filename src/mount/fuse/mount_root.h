#pragma once

// The kernel calls the root of every mount node 1. A mount of a subdirectory replaces that id in each request
// with the directory's inode, so that only notifications and file handles need to know of it.

#include <cstdint>
#include <span>

#include "fieldlock/types.h"

namespace fieldlock::mount {

/// Must precede the start of the mount's threads.
void set_mount_root(InodeId directory);
[[nodiscard]] InodeId get_mount_root();

/// Returns the kernel's id of `inode`.
[[nodiscard]] std::uint64_t to_node_id(InodeId inode);
/// Replaces the kernel's id of the root in `request`, which starts with its header.
void translate_root_node(std::span<char> request);

}  // namespace fieldlock::mount
