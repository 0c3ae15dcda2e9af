#include "server/runtime/thread_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <span>

#include "common/base/thread_placement.h"
#include "common/net/local_socket.h"
#include "server/runtime/cpu_capacity.h"
#include "server/runtime/log.h"

namespace fieldlock {
namespace {

/// The peer loop carries the messages of all session loops, and each is a further holder that writes recall.
constexpr std::uint32_t max_default_session_loop_count = 8;
constexpr std::uint32_t max_default_shard_loop_count = 8;

std::uint32_t count_local_addresses(const ServerConfig& config, std::span<const Address> addresses) {
  const std::string& host = config.peer_addresses.at(std::to_underlying(config.server)).host;
  return std::ranges::count_if(addresses, [&](const Address& address) {
    return address.host == host || (is_loopback_host(address.host) && is_loopback_host(host));
  });
}

std::vector<unsigned> subtract_cpus(const std::vector<unsigned>& cpus,
                                    const std::vector<unsigned>& excluded) {
  std::vector<unsigned> remaining;
  std::ranges::set_difference(cpus, excluded, std::back_inserter(remaining));
  return remaining;
}

}  // namespace

OrError<> check_loop_cpus(const ServerConfig& config) {
  const std::vector<unsigned> unavailable = subtract_cpus(config.loop_cpus, list_allowed_cpus());
  if (unavailable.empty()) return {};
  return make_failure("loop_cpus includes CPU {}, which this process may not use", unavailable.front());
}

std::uint32_t count_local_servers(const ServerConfig& config) {
  return count_local_addresses(config, config.peer_addresses);
}

LoopOptions plan_loops(const ServerConfig& config, double cpu_capacity) {
  // The journal, the store and the kernel get the rest. The host of several servers also runs their clients.
  const std::uint32_t server_count = count_local_servers(config);
  const double loop_share = server_count == 1 ? 0.75 : 0.5 / server_count;
  const double loop_count =
      config.loop_cpus.empty() ? cpu_capacity * loop_share : static_cast<double>(config.loop_cpus.size());
  const std::uint32_t extra_count = std::max(static_cast<std::uint32_t>(loop_count), 1U) - 1;

  // A power of two divides the fragments of a hot directory evenly.
  const std::uint32_t led_shard_count = config.cluster_map.shard_count / config.cluster_map.server_count;
  const std::uint32_t shard_loop_count = config.shard_loop_count.value_or(
      std::bit_floor(std::min({extra_count / 2, led_shard_count, max_default_shard_loop_count})));
  const std::uint32_t remaining_count = extra_count - std::min(shard_loop_count, extra_count);
  return {.session_loop_count =
              config.session_loop_count.value_or(std::min(remaining_count, max_default_session_loop_count)),
          .shard_loop_count = shard_loop_count};
}

std::string get_loop_name(const LoopOptions& loops, LoopId loop) {
  if (loop == peer_loop) return "peer";
  const std::uint32_t index = std::to_underlying(loop) - 1;
  return index < loops.session_loop_count ? fmt::format("session-{}", index)
                                          : fmt::format("shard-{}", index - loops.session_loop_count);
}

void set_up_thread_placement(const ServerConfig& config, const LoopOptions& loops) {
  log_info(fmt::format("running a peer loop, {} session loops and {} shard loops", loops.session_loop_count,
                       loops.shard_loop_count));
  if (!config.loop_cpus.empty())
    return set_allowed_cpus(subtract_cpus(list_allowed_cpus(), config.loop_cpus));
  if (!config.uses_realtime_threads) return;
  const auto earlier_addresses = std::span{config.peer_addresses}.first(std::to_underlying(config.server));
  const HostPosition position{count_local_addresses(config, earlier_addresses), count_local_servers(config)};
  log_info(
      enable_thread_placement(position.server_count * loops.get_loop_count(), position)
          ? "event loops and the journal run with real-time priority"
          : "all threads run with normal priority; real-time priority needs RLIMIT_RTPRIO or CAP_SYS_NICE, "
            "4 cores, and 2 cores for each server of this host");
}

}  // namespace fieldlock
