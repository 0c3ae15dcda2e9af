#pragma once

// The first frame between two servers. It is text, so that a server of any version can show what differs.

#include <string>
#include <string_view>

#include "common/config/server_config.h"

namespace fieldlock {

[[nodiscard]] std::string make_greeting(const ServerConfig& config);

/// Fails unless `greeting` has a supported protocol version, and the settings of `own_greeting`.
[[nodiscard]] OrError<> check_greeting(std::string_view greeting, std::string_view own_greeting);

}  // namespace fieldlock
