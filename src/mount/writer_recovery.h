#pragma once

// What a mount does about the writes of another mount, which may be paused or dead. The functions throw
// std::system_error.

#include "common/base/clock.h"
#include "mount/published_file.h"

namespace fieldlock::mount {

/// Returns whether the content file may be longer than the written size because of writes.
[[nodiscard]] bool may_have_unpublished_tail(const SizeGroup& group);

/// If the content file has an unpublished tail, asks its writer to publish, and after `recovery_delay`
/// publishes the length itself. The writer keeps its lock. `file` must have been refreshed, and is so again
/// afterwards.
void publish_foreign_writes(PublishedFile& file, Duration recovery_delay, const CallOptions& options);

/// Replaces an abandoned generation with a copy, which the late writes of its writer cannot reach, and
/// refreshes `file`. The copying does not count towards the request's deadline. Mounts may do this
/// concurrently: the first to finish wins, so none waits for another.
void replace_abandoned_generation(PublishedFile& file, const CallOptions& options);

}  // namespace fieldlock::mount
