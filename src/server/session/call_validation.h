#pragma once

#include "common/protocol/client_messages.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock {

/// Checks the arguments of a call from `client`. An inode without a home shard yields Status::stale.
[[nodiscard]] Status validate_call(const ClusterMap& cluster_map, ClientId client, const CallBody& body);

/// Returns the result of a call that was not started. Status::retry stands for overload.
[[nodiscard]] ResultBody make_failure(const CallBody& body, Status status);

}  // namespace fieldlock
