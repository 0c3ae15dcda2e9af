#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "mount/directory_path/kernel_size.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

class OpenFile;

/// A request for security.capability. The kernel sends one before each truncation, allocation and cached
/// write.
struct CapabilityProbe {
  pid_t caller_thread_id = 0;
  std::uint64_t min_size = 0;         ///< The kernel's size of the file has been at least this since then.
  std::uint64_t read_count = 0;       ///< See RecentReads.
  std::uint64_t writeback_count = 0;  ///< See ExtensionTracker.
};

/// The Node::content_state of this path.
struct FileNode {
  /// See wal_index.h.
  struct WalIndex {
    InodeId directory{};
    std::string database_name;
    bool has_reported_conflict = false;
    std::vector<InodeId> files;             ///< The database and the log at the latest reset.
    std::uint64_t initial_error_count = 0;  ///< Of the index and `files` at that time.
  };

  KernelSize kernel_size;
  std::shared_ptr<WalIndex> wal_index;
  std::shared_ptr<const EntryName> database_name;  ///< See get_database_name.
  bool has_lmdb_magic = false;  ///< A writeback of its first page has started with LMDB's magic number.
  /// A bind mount or an O_PATH descriptor can open it again after its last close.
  std::shared_ptr<OpenFile> changed_orphan;
  std::vector<CapabilityProbe> capability_probes;  ///< Their call has sent no further request.

  void record_capability_probe(pid_t thread_id, std::uint64_t read_count, std::uint64_t writeback_count);
  std::optional<CapabilityProbe> take_capability_probe(pid_t thread_id);
};

/// Returns null if `node` has none yet.
inline const FileNode* find_file_node(const Node& node) {
  return static_cast<const FileNode*>(node.content_state.get());
}

/// Like NodeTable::access_node, for `action(FileNode&)`.
template <class Action>
auto access_file_node(FileSystem& file_system, InodeId inode, Action action) {
  return file_system.nodes.access_node(inode, [&](Node& node) {
    if (!node.content_state) node.content_state = std::make_shared<FileNode>();
    return action(*static_cast<FileNode*>(node.content_state.get()));
  });
}

/// Returns null for an unknown inode too.
[[nodiscard]] std::shared_ptr<const EntryName> find_database_name(FileSystem& file_system, InodeId inode);

}  // namespace fieldlock::mount
