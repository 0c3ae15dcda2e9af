#pragma once

#include <functional>

#include "common/base/scheduler.h"

namespace fieldlock {

/// Queues an action for the event loop. Any thread may call it, the event loop included, and it never runs
/// the action inside the call. It must remain callable until the journal or store that holds it is destroyed.
using CompletionPoster = std::function<void(Action)>;

}  // namespace fieldlock
