#pragma once

#include <sys/types.h>

#include <array>
#include <memory>
#include <mutex>
#include <optional>

#include "fieldlock/client.h"
#include "mount/caller/call_site.h"
#include "mount/fuse/retry_table.h"
#include "mount/inode_cache/directory_table.h"

namespace fieldlock::mount {

struct Request;

/// The lookup of a name that a thread is about to create, or to rename a file to. Thread-safe.
class EarlyLookup {
 public:
  explicit EarlyLookup(EntryName name) : name_(std::move(name)) {}

  [[nodiscard]] const EntryName& get_name() const { return name_; }
  void set_result(Result<AnyReply> result);
  /// Runs `callback` with the result, at once if there is one. It is called at most once.
  void wait_for_result(Callback<AnyReply> callback);

 private:
  const EntryName name_;
  std::mutex mutex_;
  std::optional<Result<AnyReply>> result_;
  Callback<AnyReply> callback_;
};

/// Looks a new name up while its thread waits for the kernel's lock of the directory, which the round trip
/// would otherwise hold. Thread-safe.
///
/// The answer is read during the system call that uses it: the path walk of that call starts it, and any
/// permission check that can belong to the thread's next call discards it.
class EarlyLookups {
 public:
  /// Follows the start of a create or a rename.
  void record_change(InodeId directory, pid_t thread_id, TimePoint time);
  /// Must precede the reply to each getattr of a directory.
  void record_getattr(const Request& request, InodeId directory, CallSite site);
  /// Returns the lookup of `name` that the thread's current system call has started, or null.
  [[nodiscard]] std::shared_ptr<EarlyLookup> take_lookup(pid_t thread_id, const EntryName& name);

 private:
  struct Activity {
    InodeId directory{};
    pid_t thread_id = 0;            ///< Of the latest change.
    TimePoint contention_end_time;  ///< A change by another thread than the previous one extends it.
  };

  [[nodiscard]] Activity& get_activity(InodeId directory);
  [[nodiscard]] bool is_contended(InodeId directory, TimePoint time);
  /// Returns the name that the caller will look up under the lock of `directory`, if this is its last walk.
  [[nodiscard]] std::optional<std::string> find_new_name(const Request& request, InodeId directory,
                                                         CallSite site);

  std::mutex mutex_;
  std::array<Activity, 251>
      activities_;  ///< By the hash of the directory. A collision replaces the older one.
  RetryTable<std::shared_ptr<EarlyLookup>> lookups_;
  RetryTable<bool> source_walks_;  ///< The renames whose first path has passed the directory.
};

}  // namespace fieldlock::mount
