#pragma once

#include <functional>
#include <vector>

#include "server/mesh/routing/router.h"
#include "server/session/session_inspector.h"

namespace fieldlock {

/// What inspection uses of one loop, in functions that run on that loop.
struct InspectedLoop {
  ServerContext context;
  SessionInspector& sessions;
  Router& router;
  /// Passes its arguments to the ShardInspector of each shard that the loop serves.
  std::function<void(const PeerQuery&, PeerAnswer&)> query_shards;
};

/// Indexed by LoopId.
using InspectedLoops = std::vector<InspectedLoop>;

}  // namespace fieldlock
