#pragma once

#include "common/base/clock.h"

namespace fieldlock {

/// A server is not up if a journal sync takes longer than this, or one of its replicas is further behind its
/// leader. It exceeds an election, so that the failure of one server leaves the others up.
inline constexpr Duration max_participation_lag = 3s;

/// Requests for its status make a server sync its journal, at most once in this interval.
inline constexpr Duration journal_probe_interval = 500ms;

}  // namespace fieldlock
