#pragma once

#include <cstddef>

#include "common/protocol/client_messages.h"

namespace fieldlock {

/// Returns null for a call that carries none.
[[nodiscard]] const Credentials* find_credentials(const CallBody& body);

/// Returns how many ordinary calls `body` counts as, in admission and in the limits of a session server.
[[nodiscard]] std::size_t get_call_weight(const CallBody& body);

}  // namespace fieldlock
