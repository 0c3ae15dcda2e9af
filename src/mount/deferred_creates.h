#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <expected>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "fieldlock/client.h"
#include "mount/directory_table.h"

namespace fieldlock::mount {

/// The creates whose commit an open waits for in its next request, after the kernel has released the
/// directory's lock. docs/design/mount-creates.md describes that. The kernel needs a node id before the
/// cluster has chosen the inode number, so it gets an alias, and uses that until it forgets the inode.
/// Thread-safe.
class DeferredCreates {
 public:
  /// Opens the created file, or throws the error of the open. It runs on the first thread that needs the
  /// result.
  using Finisher = std::move_only_function<InodeId(std::uint64_t alias, const Result<InodeReply>&)>;
  struct Registration {
    std::uint64_t alias = 0;
    Callback<InodeReply> callback;  ///< For the create's call. It does not block.
  };

  /// Returns nothing if too many creates are pending, or if the directory `may_have_watchers`. That function
  /// runs under the lock of wait_for_uncertain_opens.
  [[nodiscard]] std::optional<Registration> add_create(EntryName name, WriterId writer,
                                                       absl::FunctionRef<bool()> may_have_watchers,
                                                       Finisher finisher);

  /// Returns the inode of any node id. For an alias it waits for the create, and throws its error.
  [[nodiscard]] InodeId resolve_node_id(std::uint64_t node_id);
  /// The same without a wait. Returns nothing for the alias of a pending or failed create.
  [[nodiscard]] std::optional<InodeId> find_inode(std::uint64_t node_id);
  /// Follows the kernel's last reference to `node_id`.
  void remove_alias(std::uint64_t node_id);

  /// Must be told of every release request, which follows the close event of a failed open.
  void record_release(std::uint64_t node_id);

  // These four throw EAGAIN if the request must end first.
  /// Waits until each deferred create in `directory`, or else in any, has succeeded or has sent its release.
  void wait_for_uncertain_opens(std::optional<InodeId> directory);
  void wait_for_name(const EntryName& name);
  void wait_for_directory(InodeId directory);
  /// Waits for any create that may have made `file`, so that the kernel gets only one node id for it.
  void wait_for_creator(const Attributes& file);

 private:
  struct PendingCreate {
    EntryName name;
    WriterId writer{};
    std::uint64_t alias = 0;
    std::mutex mutex;
    std::condition_variable condition;
    std::optional<Result<InodeReply>> result;
    Finisher finisher;  ///< Null once it has run.
  };

  void finish_creates(absl::FunctionRef<bool(const PendingCreate&)> predicate);
  void finish_create(PendingCreate& create);
  /// Needs `mutex_`.
  void remove_uncertain_open(std::uint64_t alias);

  std::atomic<std::size_t> pending_count_ = 0;
  std::mutex mutex_;
  std::uint32_t next_alias_index_ = 0;
  // Each alias is in one of these two.
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<PendingCreate>> pending_creates_;
  absl::flat_hash_map<std::uint64_t, std::expected<InodeId, int>> outcomes_;
  /// The directory of each alias whose create has not succeeded, and whose file the kernel has not released.
  absl::flat_hash_map<std::uint64_t, InodeId> uncertain_opens_;
  std::condition_variable uncertain_open_condition_;
};

}  // namespace fieldlock::mount
