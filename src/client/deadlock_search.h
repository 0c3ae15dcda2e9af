#pragma once

#include "client/call_table.h"
#include "common/base/task.h"

namespace fieldlock::client {

/// Returns whether this session's `wait` is the latest in a cycle of waits for file locks, all of which were
/// in progress at one time. The other waits must have been announced with LockLease::announce_wait.
Task<bool> detect_deadlock(SessionContext& context, CallTable& calls, FileLockWait wait);

}  // namespace fieldlock::client
