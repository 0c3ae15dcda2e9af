#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/net/descriptor.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Opens the kernel's inodes of this process's own mount, without the lock of any directory that a caller can
/// hold. Thread-safe.
///
/// A mount that may not call open_by_handle_at has a **node directory** in its root, whose entries are the
/// node ids. Its name is longer than any in the cluster, and its dentry never expires.
class InodeOpener {
 public:
  explicit InodeOpener(FileSystem& file_system);

  /// Returns a read-only descriptor, or a closed one and sets errno. After a lazy unmount, it finds the inode
  /// among the descriptors of `thread_ids`. It gives this thread its own working directory.
  [[nodiscard]] Descriptor open_inode(InodeId inode, const std::vector<pid_t>& thread_ids) const;

  [[nodiscard]] bool has_node_directory() const { return !can_open_by_handle_; }
  /// Makes the kernel cache the node directory's dentry, for which it takes the root's lock.
  void cache_node_directory() const;
  /// Returns whether a lookup is of the node directory or of one of its entries.
  [[nodiscard]] bool is_node_lookup(InodeId parent, std::string_view name) const {
    return parent == node_directory_ ||
           (parent == get_mount_root() && has_node_directory() && name == node_directory_name_);
  }
  void reply_with_node_directory(const Request& request) const;

 private:
  [[nodiscard]] Descriptor open_beneath(const Descriptor& root, InodeId inode) const;

  const MountLocator& locator_;
  const bool can_open_by_handle_;
  const InodeId node_directory_;  ///< The first placeholder, so it is the same after a replacement.
  const std::string node_directory_name_ = std::string(max_name_bytes + 1, '#');
};

}  // namespace fieldlock::mount
