#pragma once

#include <string>
#include <vector>

#include "common/base/clock.h"
#include "server/runtime/node/loop_options.h"

namespace fieldlock::simulation {

/// A cluster with failure_tolerance 1 and four shards for each server. Each client
/// alternately creates and stats files by absolute path, in directories that are spread over all shards.
struct TrafficOptions {
  std::uint32_t server_count = 16;
  std::uint32_t calls_per_second = 20;  ///< Of each client.
  std::uint32_t directory_count_per_client = 16;
  std::uint32_t client_count_per_server = 1;
  LoopOptions loops;
};

/// What one server sent to other servers, per second.
struct TrafficRates {
  double frames = 0;
  double messages = 0;
  double bytes = 0;
};

struct TrafficPhase {
  std::string name;
  TrafficRates mean;
  TrafficRates maximum;  ///< Of any server.
  Duration max_create_duration{};
  std::uint64_t failed_call_count = 0;
};

/// Returns the phases "idle", "load", "crash" (of one server, under load) and "idle after load".
[[nodiscard]] std::vector<TrafficPhase> measure_traffic(const TrafficOptions& options);

}  // namespace fieldlock::simulation
