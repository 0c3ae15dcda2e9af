#pragma once

#include <random>

#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "common/protocol/cluster_map.h"
#include "server/mesh/mesh.h"

namespace fieldlock {

/// What the components of one event loop share. All of it belongs to that loop.
struct ServerContext {
  const ClusterMap& cluster_map;
  Scheduler& scheduler;
  MeshEndpoint& mesh;
  Counters& counters;
  std::mt19937_64& random;  ///< The only source of randomness, so that a seed replays a simulation.
};

}  // namespace fieldlock
