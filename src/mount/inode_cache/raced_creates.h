#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "common/base/clock.h"
#include "mount/inode_cache/directory_table.h"

namespace fieldlock::mount {

/// The opens with O_CREAT that have lost the race for a name, have reserved it, and have yet to repeat their
/// lookup. That lookup needs the directory's lock, which an unlink of the name would hold until the end of
/// the reservation. Thread-safe.
class RacedCreates {
 public:
  /// The default is that of the servers.
  explicit RacedCreates(Duration reservation_duration = 250ms)
      : reservation_duration_(reservation_duration) {}

  void record_loss(pid_t thread_id, const EntryName& name);
  void record_lookup(pid_t thread_id, const EntryName& name, bool is_found);
  /// Returns whether `name` exists and is reserved, so that a create of it would also wait under the lock.
  [[nodiscard]] bool is_reserved(const EntryName& name);
  /// Returns true if the unlink must release the lock, by ESTALE. It is false for the repeated call.
  [[nodiscard]] bool defer_unlink(pid_t thread_id, const EntryName& name);
  /// If the thread repeats a deferred unlink, waits for those lookups. The thread must hold no lock.
  void wait_for_lookups(pid_t thread_id);

 private:
  struct Call {
    EntryName name;
    TimePoint expiry_time;
  };

  // These two need `mutex_`.
  void erase_expired_calls();
  [[nodiscard]] bool has_open(const EntryName& name) const;

  const Duration reservation_duration_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::map<pid_t, Call> opens_;
  std::map<pid_t, Call> unlinks_;
  std::atomic<bool> is_empty_ = true;
};

}  // namespace fieldlock::mount
