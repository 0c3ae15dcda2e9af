#pragma once

#include "server/runtime/node/node.h"
#include "simulation/world.h"
#include "support/simulated_disk.h"

namespace fieldlock::simulation {

struct Configuration {
  NodeOptions node;
  SimulatedDiskOptions disk;
  Duration max_network_latency{};
  std::uint32_t spare_server_count = 0;  ///< If there are any, the membership changes during the faults.
  std::uint32_t client_count = 0;
  std::size_t max_cached_grant_count = 0;
  Duration fault_duration{};
  bool has_startup_faults = false;
};

/// Each threshold is either its default or so small that a short run crosses it. The limits of stored results
/// are always the defaults, under which no call may report an expired result.
[[nodiscard]] Configuration draw_configuration(Random& random);

[[nodiscard]] std::string describe_configuration(const Configuration& configuration);

}  // namespace fieldlock::simulation
