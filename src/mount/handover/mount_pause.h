#pragma once

#include <stop_token>

#include "mount/handover/handover_messages.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// Makes a pause shorter, while the mount still serves: it publishes most buffered bytes, and makes the
/// kernel forget its unused inodes if they are many. Fails if no pause could succeed.
[[nodiscard]] OrError<> prepare_pause(FileSystem& file_system, TimePoint deadline,
                                      const std::stop_token& stop_token);

/// While it exists, the mount starts no request that it can postpone, and gives up no write lease.
class MountPause {
 public:
  /// It ends within `max_duration`.
  MountPause(FileSystem& file_system, Duration max_duration);
  MountPause(const MountPause&) = delete;
  MountPause& operator=(const MountPause&) = delete;
  ~MountPause();

  /// Waits until all work has ended, and returns the state, which then no longer changes. If no work ends for
  /// `stall_timeout`, it lets each waiting caller take one step, and doubles that time.
  [[nodiscard]] OrError<SavedMount> drain_and_save(TimePoint deadline, Duration stall_timeout,
                                                   const std::stop_token& stop_token);

 private:
  [[nodiscard]] std::size_t count_work() const;

  FileSystem& file_system_;
  RequestGate& gate_;
  Duration max_duration_;
};

}  // namespace fieldlock::mount
