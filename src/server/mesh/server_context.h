#pragma once

#include <random>

#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "common/protocol/cluster_map.h"
#include "server/mesh/mesh.h"

namespace fieldlock {

/// What every component of a server shares. All of it belongs to the event loop.
struct ServerContext {
  const ClusterMap& cluster_map;
  Scheduler& scheduler;
  Mesh& mesh;
  Counters& counters;
  std::mt19937_64& random;  ///< The only source of randomness, so that a seed replays a simulation.
};

}  // namespace fieldlock
