#include "mount/inode_cache/cached_names.h"

#include "mount/fuse/mount_root.h"
#include "mount/inode_cache/placeholder_inodes.h"

namespace fieldlock::mount {

InodeId CachedNames::find_inode(const EntryName& name) const {
  InodeId inode = directories_.find_cached_directory(name);
  if (inode == InodeId{}) inode = files_.find_named_file(name);
  return PlaceholderInodes::is_placeholder(inode) ? InodeId{} : inode;
}

std::vector<CachedPath> CachedNames::list_paths(InodeId inode) const {
  if (inode == get_mount_root()) return {CachedPath{}};
  std::vector<EntryName> names = files_.list_names(inode);
  if (const auto directory_names = directories_.find_names(inode)) names.push_back(directory_names->latest);
  std::vector<CachedPath> paths;
  for (const EntryName& name : names) {
    if (auto path = directories_.find_cached_path(name)) paths.push_back(std::move(*path));
  }
  return paths;
}

}  // namespace fieldlock::mount
