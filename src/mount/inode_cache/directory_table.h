#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock::mount {

struct SavedDirectory;

struct EntryName {
  InodeId parent{};
  std::string name;
  auto operator<=>(const EntryName&) const = default;
};

struct RenamedEntry {
  EntryName name;
  /// The inode of the dentry that the rename holds: zero for none or a placeholder, and absent if unknown.
  /// Another thread's lookup of `name` may have found a different one since.
  std::optional<InodeId> inode;
};

/// The names of the directories in the kernel's dentry cache, from which it answers ".." and getcwd.
/// Thread-safe.
class DirectoryTable {
 public:
  /// The two differ after a lookup under another parent, because the kernel may fail to move the dentry.
  struct Names {
    EntryName confirmed;
    EntryName latest;
  };

  /// Counts one reference of the kernel. Returns whether the directory's dentry has another parent.
  bool add_reference(InodeId directory, const EntryName& name);
  void remove_references(InodeId directory, std::uint64_t reference_count);

  /// These two follow a change through this mount, which the kernel applies to its cache.
  void record_rename(const RenamedEntry& source, const RenamedEntry& target, bool is_exchange);
  void record_removal(const EntryName& name);

  /// Precedes the reply to a lookup, with zero for an error. The kernel drops a dentry with another inode.
  void record_lookup(const EntryName& name, InodeId inode);
  /// Returns whether the kernel has dropped the dentry since its last lookup, so that getcwd fails beneath
  /// it.
  [[nodiscard]] bool is_dropped(InodeId directory);

  void clear_names(InodeId directory);
  /// Confirms the latest name if its parent is `parent`, and returns whether it is.
  bool confirm_parent(InodeId directory, InodeId parent);

  /// Returns the directory of the dentry that a rename or an rmdir holds, or zero if it is none.
  [[nodiscard]] InodeId find_directory(const RenamedEntry& entry);
  /// Records that `directory` no longer has `name`, although its dentry may.
  void record_mismatch(const EntryName& name, InodeId directory);

  /// Returns nothing for the root and for a removed directory.
  [[nodiscard]] std::optional<Names> find_names(InodeId directory);
  /// Returns the directory whose dentry may have `name`, or zero.
  [[nodiscard]] InodeId find_cached_directory(const EntryName& name);
  /// Returns the latest names from the root down to `name`, or nothing if an ancestor has none.
  [[nodiscard]] std::optional<std::vector<std::string>> find_cached_path(EntryName name);
  [[nodiscard]] bool has_name(const EntryName& name);
  /// Returns whether `name` is the latest of a directory whose dentry may still have another parent.
  [[nodiscard]] bool is_moving_to(const EntryName& name);
  [[nodiscard]] bool is_empty();

  /// `paths` are those of all mount points beneath the root, in this process's mount namespace or in all
  /// others. The kernel unmounts them if it drops an ancestor.
  void set_mount_points(const std::vector<std::vector<std::string>>& paths, bool are_foreign = false);
  [[nodiscard]] bool is_mount_ancestor(InodeId directory);
  /// Returns the subdirectories of `parent` that are or contain a mount point, by name.
  [[nodiscard]] std::map<std::string, InodeId> list_mount_ancestors(InodeId parent);

  [[nodiscard]] std::vector<SavedDirectory> save_state();
  void restore_state(const std::vector<SavedDirectory>& saved);

 private:
  struct Entry {
    std::optional<Names> names;
    std::uint64_t reference_count = 0;
    bool is_dropped = false;
  };

  // These need `mutex_`.
  void ensure_mount_ancestors();
  void set_names(InodeId directory, std::optional<Names> names);

  std::mutex mutex_;
  std::unordered_map<InodeId, Entry> entries_;
  std::map<EntryName, InodeId> directories_by_latest_name_;
  std::vector<InodeId> mount_points_;  ///< For a file, its directory.
  std::vector<InodeId> foreign_mount_points_;
  /// By parent. It is absent once one of these directories has moved.
  std::optional<std::map<InodeId, std::map<std::string, InodeId>>> mount_ancestors_;
};

}  // namespace fieldlock::mount
