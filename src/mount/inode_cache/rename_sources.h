#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "mount/inode_cache/directory_table.h"

namespace fieldlock::mount {

struct SavedRenameSource;

/// If both lookups of a rename find one inode, the kernel takes the names for hard links and reports success
/// without a request. That is wrong if another client has moved the inode between the two lookups. This class
/// finds such pairs of lookups by the order of each thread's requests. Thread-safe.
class RenameSources {
 public:
  /// Must be told of every request before its handler runs. `opcode` is a fuse_opcode.
  void record_request(pid_t thread_id, std::uint32_t opcode);
  /// Must be told of the result of every lookup. Returns the name that the thread has looked up directly
  /// before `name`, if both have found `inode`.
  [[nodiscard]] std::optional<EntryName> record_lookup(pid_t thread_id, const EntryName& name,
                                                       std::optional<InodeId> inode);
  /// Returns the entry that the thread has found directly before its latest lookup, unless that is a step of
  /// the same path.
  [[nodiscard]] std::optional<RenamedEntry> find_previous_entry(pid_t thread_id);
  /// Records that the thread's latest lookup is not answered with its inode.
  void record_refusal(pid_t thread_id);
  /// Returns `name`, the source or the target of the thread's rename, with the inode that its lookup gave.
  [[nodiscard]] RenamedEntry find_renamed_entry(pid_t thread_id, EntryName name);

  [[nodiscard]] std::vector<SavedRenameSource> save_state();
  void restore_state(const std::vector<SavedRenameSource>& saved);

 private:
  struct Lookup {
    EntryName name;
    std::optional<InodeId> inode;
    bool has_later_request = false;  ///< One that no rename sends between its lookups.
  };
  /// The kernel looks a name up twice if its dentry proves stale, so these two have different names.
  struct Caller {
    Lookup previous;
    Lookup latest;
    int refusal_count = 0;  ///< Of `latest`.
  };

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Caller> callers_;
  std::size_t sweep_caller_count_ = 0;
};

}  // namespace fieldlock::mount
