#pragma once

#include <cstdint>
#include <vector>

#include "common/net/or_error.h"
#include "fieldlock/client.h"

namespace fieldlock {

/// Declares `lost_servers` lost, and succeeds once every shard serves.
[[nodiscard]] OrError<> recover_without_servers(const Cluster& cluster,
                                                const std::vector<std::uint32_t>& lost_servers);

}  // namespace fieldlock
