#pragma once

#include <atomic>
#include <filesystem>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/client.h"
#include "mount/inode_cache/directory_table.h"
#include "mount/inode_cache/kernel_walk.h"
#include "mount/inode_cache/pending_moves.h"
#include "mount/inode_cache/submount_table.h"

namespace fieldlock::mount {

/// Moves the kernel's dentry of a directory that another client has renamed. FUSE has no notification for
/// that, but a lookup of the new name does it. Thread-safe.
class DentryUpdater {
 public:
  DentryUpdater(Client& client, DirectoryTable& directories, SubmountTable& submounts,
                const MountLocator& locator)
      : client_(client), directories_(directories), submounts_(submounts), locator_(locator) {}

  /// Returns whether the dentry now has the correct parent. It uses the credentials of `options` only if the
  /// certificate does not permit root's. If they cannot list a directory on the new path, the dentry in it
  /// gets a name of over max_name_bytes, unless `needs_real_names`. Blocks.
  bool update_dentry(InodeId directory, CallOptions options, bool needs_real_names = false);
  /// Returns the directory with which to answer this process's own lookup of `name`, if a running walk has a
  /// path that the cluster would not resolve.
  [[nodiscard]] std::optional<InodeId> find_walked_directory(const EntryName& name);

  /// If a revalidation finds that `name` has lost `directory`, the kernel unmounts all that is beneath it. So
  /// this moves the dentry first. Returns whether it has, or `name` has `directory` again. Blocks.
  bool follow_rename(const EntryName& name, InodeId directory, const CallOptions& options);

  /// Returns whether `directory` still exists, with a mount on or beneath it in any namespace. Blocks.
  [[nodiscard]] bool has_submounts(InodeId directory, const CallOptions& options);
  /// Returns the directory whose dentry a lookup of `name` may be revalidating, or zero.
  [[nodiscard]] InodeId find_revalidated_directory(const EntryName& name);

  /// getcwd sends no request. So this loop updates the dentries of the processes' working directories and of
  /// their ancestors.
  void watch_working_directories(const std::stop_token& stop_token);
  /// Notes that a process may be about to enter a directory of this mount.
  void record_chdir();

  [[nodiscard]] PendingMoves& get_pending_moves() { return pending_moves_; }

 private:
  struct PathStep {
    EntryName name;
    InodeId directory{};
    bool is_verified = true;  ///< Otherwise only the parent is known to be correct.
  };

  struct Walk {
    std::vector<PathStep> unverified_path;  ///< Empty if each step is verified.
    /// The earlier names of the directories with submounts on the path. `directories_` changes before the
    /// kernel's cache does.
    std::vector<PathStep> old_names;
  };

  [[nodiscard]] CallOptions prefer_root_credentials(CallOptions options) const;
  /// Returns each directory with its owner.
  [[nodiscard]] std::map<InodeId, Credentials> list_working_directories() const;
  /// Returns `directory` and its ancestors in the kernel's cache, without the root.
  [[nodiscard]] std::vector<std::pair<InodeId, EntryName>> list_cached_ancestors(InodeId directory);
  // These two append to `displaced_directories` those whose dentries they have given a temporary name.
  bool update_one_dentry(InodeId directory, const CallOptions& options, bool needs_real_names,
                         std::vector<InodeId>& displaced_directories);
  [[nodiscard]] WalkResult move_dentry(InodeId directory, const CallOptions& options, bool needs_real_names,
                                       std::vector<InodeId>& displaced_directories);
  /// `steps` lead from the root to `directory`.
  [[nodiscard]] WalkResult walk_steps(const std::vector<PathStep>& steps, InodeId directory,
                                      const Credentials& credentials);
  bool drop_dentry(InodeId directory, const Credentials& credentials);

  // These throw std::system_error.
  [[nodiscard]] bool is_bound(const EntryName& name, InodeId directory, const CallOptions& options);
  [[nodiscard]] PathStep find_name(InodeId directory, const CallOptions& options);
  [[nodiscard]] std::vector<PathStep> find_path(InodeId directory, const CallOptions& options);

  Client& client_;
  DirectoryTable& directories_;
  SubmountTable& submounts_;
  const MountLocator& locator_;
  PendingMoves pending_moves_;
  std::atomic<std::size_t> walk_count_ = 0;
  std::mutex mutex_;
  std::list<Walk> walks_;
  std::atomic<TimePoint> last_use_time_{};  ///< When a working directory was last entered or seen.
};

}  // namespace fieldlock::mount
