#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "common/base/clock.h"

namespace fieldlock::mount {

/// The tuning values of the write path. Safety depends on none of them.
struct WriteLockOptions {
  /// The cluster's. A holder must answer a recall within it.
  Duration lease_duration{};
  Duration call_timeout{};  ///< Of a request of the kernel.

  /// The age at which a write is published without a close or an fsync. The sync before that publication
  /// starts earlier by the duration of the previous one, but not before `min_sync_delay`.
  Duration publication_delay = 700ms;
  Duration min_sync_delay = 200ms;
  /// A lock that is not used for this long is released.
  Duration idle_timeout = 10s;
  /// A holder keeps a recalled lock for this long after it acquired it, so that a transfer serves many
  /// writes, unless those pause for `max_write_gap`.
  Duration min_hold_duration = 10ms;
  Duration max_write_gap = 500us;
  /// How long a publication waits for the rest of an append that the kernel has split into several requests.
  Duration max_append_wait = lease_duration / 4;

  // A holder looks for a recall at an interval that grows with the age of its lock.
  Duration min_poll_interval = 5ms;
  Duration contended_poll_interval = 500us;  ///< Its start instead, if the previous lock was recalled.
  Duration max_cached_poll_interval = std::min<Duration>(50ms, lease_duration / 8);
  Duration max_poll_interval = std::min<Duration>(200ms, lease_duration / 8);
  /// A read or write first confirms the lock if the last confirmation is older than this.
  Duration max_confirmation_age = std::min<Duration>(100ms, lease_duration / 4);

  /// How long a reader waits for a writer's publication before it publishes the content file's length itself.
  Duration recovery_delay = std::min(lease_duration, call_timeout / 2);
  /// The timeout of one attempt of a call that no request of the kernel waits for.
  std::chrono::milliseconds background_timeout = 5s;
  std::size_t max_monitor_thread_count = 256;

  /// Bounds the time for which a recall waits for the data directory.
  std::size_t max_unflushed_bytes = std::size_t{16} << 20U;
  /// The memory of all PageImages of a mount. Further pages keep only a hash.
  std::size_t max_page_image_bytes = std::size_t{256} << 20U;
};

}  // namespace fieldlock::mount
