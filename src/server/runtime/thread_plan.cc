#include "server/runtime/thread_plan.h"

#include <algorithm>

#include "common/base/thread_placement.h"
#include "server/runtime/log.h"

namespace fieldlock {
namespace {

std::size_t count_local_servers(const ServerConfig& config) {
  const std::string& host = config.peer_addresses.at(std::to_underlying(config.server)).host;
  return std::ranges::count(config.peer_addresses, host, &Address::host);
}

}  // namespace

bool has_network_threads(const ServerConfig& config) {
  return get_usable_core_count() >= 2 * max_server_loop_count * count_local_servers(config);
}

void set_up_thread_placement(const ServerConfig& config) {
  if (!config.uses_realtime_threads) return;
  const std::size_t loop_count =
      count_local_servers(config) * (has_network_threads(config) ? max_server_loop_count : 1);
  log_info(
      enable_thread_placement(loop_count)
          ? "event loops and the journal run with real-time priority"
          : "all threads run with normal priority; real-time priority needs RLIMIT_RTPRIO or CAP_SYS_NICE, "
            "4 cores, and 2 cores for each server of this host");
}

}  // namespace fieldlock
