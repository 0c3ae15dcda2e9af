#pragma once

#include <deque>
#include <string>

#include "common/base/task.h"
#include "server/replication/replicator.h"
#include "server/runtime/node/server_loop.h"

namespace fieldlock {

/// Passes the shards, the sessions and the grants of a server that is about to stop to the other servers, so
/// that no call waits for an election or for a lease. Runs on the peer loop. Each step has a timeout, but it
/// does not end while another loop is stalled.
/// Yields Replicator::make_stop_record.
Task<std::string> hand_over_server(ServerContext context, Replicator& replicator,
                                   std::deque<ServerLoop>& loops);

}  // namespace fieldlock
