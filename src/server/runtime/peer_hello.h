#pragma once

// The first frame between two servers. It is text, so that a server of any version can show what differs.

#include <string>
#include <string_view>

#include "common/config/server_config.h"

namespace fieldlock {

[[nodiscard]] std::string make_peer_hello(const ServerConfig& config);

/// Fails unless `hello` has a supported protocol version, and the settings of `own_hello`.
[[nodiscard]] OrError<> check_peer_hello(std::string_view hello, std::string_view own_hello);

}  // namespace fieldlock
