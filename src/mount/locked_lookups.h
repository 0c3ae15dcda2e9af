#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "common/base/clock.h"
#include "fieldlock/client.h"
#include "mount/call_site.h"
#include "mount/directory_table.h"

namespace fieldlock::mount {

/// A lookup that a system call will need, and that has started before the kernel asks for it. Thread-safe.
class EarlyLookup {
 public:
  explicit EarlyLookup(EntryName name) : name_(std::move(name)) {}

  [[nodiscard]] const EntryName& get_name() const { return name_; }
  // The later of these two runs the callback.
  void set_result(Result<AnyReply> result);
  void set_callback(Callback<AnyReply> callback);

 private:
  const EntryName name_;
  std::mutex mutex_;
  std::optional<Result<AnyReply>> result_;
  Callback<AnyReply> callback_;
};

/// The kernel looks up the names of a create or a rename while it holds the directory's lock, so each call to
/// the cluster for them delays all writers of the directory. This class follows the requests of each thread,
/// and tells which lookups need no such call. docs/design/mount-creates.md says why that is safe.
/// Thread-safe.
///
/// It relies on the kernel's permission checks: each system call sends a getattr of a directory before its
/// first lookup there.
class LockedLookups {
 public:
  /// What a lookup is, given the thread's previous request.
  enum class Role : std::uint8_t { other, new_name, rename_source, rename_target };
  struct Lookup {
    Role role = Role::other;
    /// For a new_name: that of the directory when the latest create there succeeded.
    OwnershipGroup ownership;
    std::shared_ptr<EarlyLookup> early_lookup;  ///< For a rename_source, if it has one.
  };

  /// What to do now, because the thread will probably take the directory's lock next.
  struct Preparation {
    bool should_read_credentials = false;
    std::shared_ptr<EarlyLookup> early_lookup;  ///< If not null, it must be started.
  };

  /// Must be told of every getattr of a directory.
  [[nodiscard]] Preparation record_directory_getattr(pid_t thread_id, InodeId directory, CallSite site);
  /// Keeps them for the create or rename of the thread's current system call.
  void record_credentials(pid_t thread_id, Credentials credentials);
  [[nodiscard]] std::optional<Credentials> find_credentials(pid_t thread_id);
  /// Must be told of every lookup.
  [[nodiscard]] Lookup record_lookup(pid_t thread_id, const EntryName& name);
  /// Records that the lookup of a new_name was answered as absent without a call.
  void record_assumed_absence(pid_t thread_id);
  /// Returns whether the thread's create follows such an answer.
  [[nodiscard]] bool take_assumed_absence(pid_t thread_id);

  void record_creation(pid_t thread_id, EntryName name, InodeId inode,
                       const OwnershipGroup& directory_ownership);
  /// Precedes a create. Returns whether, recently, a create in `directory` has begun while the file of
  /// another thread's create there `is_open`.
  [[nodiscard]] bool has_concurrent_writers(pid_t thread_id, InodeId directory,
                                            absl::FunctionRef<bool(InodeId)> is_open);
  /// No lookup in `directory` is a new_name until the next record_creation there.
  void record_failed_creation(InodeId directory);
  /// Returns whether `inode` was created by the thread's previous request.
  [[nodiscard]] bool take_created_inode(pid_t thread_id, InodeId inode);
  /// Must be told of every ESTALE. The kernel repeats a system call only once, so that attempt must not
  /// depend on an assumption.
  void record_retry(pid_t thread_id);

 private:
  enum class Step : std::uint8_t {
    other,
    create_check,
    assumed_absence,
    creation,
    rename_walk,
    rename_source
  };
  struct Caller {
    Step step = Step::other;  ///< Its previous request.
    EntryName name;           ///< Of that request. A getattr has only a parent.
    bool is_retrying = false;
    InodeId created_inode{};
    std::optional<EntryName> created_name;
    int rename_walk_count = 0;     ///< The walks that have reached the directory of created_name.
    InodeId expected_directory{};  ///< Of its next create.
    std::shared_ptr<EarlyLookup> early_lookup;
    std::optional<Credentials> credentials;
    TimePoint last_use_time;
  };

  struct LatestCreation {
    OwnershipGroup directory_ownership;
    pid_t thread_id = 0;
    InodeId inode{};
    TimePoint concurrency_end_time;
  };

  // These need `mutex_`.
  [[nodiscard]] Caller* find_caller(pid_t thread_id);
  Caller& add_caller(pid_t thread_id);

  std::atomic<bool> has_callers_ = false;
  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Caller> callers_;
  std::size_t sweep_caller_count_ = 0;
  absl::flat_hash_map<InodeId, LatestCreation> latest_creations_;  ///< By directory.
};

}  // namespace fieldlock::mount
