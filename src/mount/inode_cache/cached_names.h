#pragma once

#include <string>
#include <vector>

#include "mount/inode_cache/directory_table.h"
#include "mount/inode_cache/file_name_table.h"

namespace fieldlock::mount {

/// The components of a path from the mount's root.
using CachedPath = std::vector<std::string>;

/// The paths by which the kernel's dentry cache leads to inodes. The kernel follows one without a lock.
/// Thread-safe.
class CachedNames {
 public:
  CachedNames(DirectoryTable& directories, FileNameTable& files) : directories_(directories), files_(files) {}

  /// Returns zero if `name` has no inode, or a symlink.
  [[nodiscard]] InodeId find_inode(const EntryName& name) const;
  /// The most recently used is first.
  [[nodiscard]] std::vector<CachedPath> list_paths(InodeId inode) const;

 private:
  DirectoryTable& directories_;
  FileNameTable& files_;
};

}  // namespace fieldlock::mount
