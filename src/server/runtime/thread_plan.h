#pragma once

#include "common/config/server_config.h"

namespace fieldlock {

/// Network threads take the system calls off the node's loop, but add a wake-up to each hop. They pay only
/// where they need not compete with other servers on the same host for cores.
[[nodiscard]] bool has_network_threads(const ServerConfig& config);

/// Enables base/thread_placement.h if `config` and the host allow it, and logs the outcome.
void set_up_thread_placement(const ServerConfig& config);

}  // namespace fieldlock
