#pragma once

#include "fieldlock/monitoring.h"

namespace fieldlock::client {

/// Describes this process. It may block on the system's user database.
[[nodiscard]] ClientProcess read_client_process();

}  // namespace fieldlock::client
