// The faults of FaultInjector that the cluster must work around while they last.

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <stdexcept>
#include <thread>
#include <utility>

#include "campaign/fault_injector.h"

namespace fieldlock::campaign {

void FaultInjector::require_recovery(std::string_view expectation,
                                     const std::function<bool(const ClusterStatus&)>& is_avoided) {
  // A link that has had several futile trials gets the next one after about a minute.
  constexpr Duration timeout = 120s;
  const auto has_recovered = [&] {
    const ClusterStatus status = cluster_.get_status();
    return status.shard_count > 0 && status.get_serving_shard_count() == status.shard_count &&
           is_avoided(status);
  };
  if (!wait_until(has_recovered, timeout))
    throw std::runtime_error(fmt::format("timeout of {} s waiting until {}", timeout / 1s, expectation));
  log_event(expectation);
  std::this_thread::sleep_for(2s);
}

FaultInjector::Hosts FaultInjector::slow_down_server() {
  heal_cluster();
  Hosts servers = draw_subset(list_members(), 1);
  const std::uint32_t server = servers.front();
  log_event(fmt::format("server {} runs a tenth of the time", server));
  const std::jthread pauses{[pid = cluster_.get_server_pid(server)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && kill(pid, SIGSTOP) == 0) {
      std::this_thread::sleep_for(180ms);
      kill(pid, SIGCONT);
      std::this_thread::sleep_for(20ms);
    }
  }};
  require_recovery("the slow server is degraded and leads no shard", [&](const ClusterStatus& status) {
    return !status.servers.at(server).degradation.empty() && status.servers.at(server).led_shard_count == 0;
  });
  return servers;
}

FaultInjector::Hosts FaultInjector::delay_link() { return impair_link(50ms, 100); }

// TCP retransmits a lost packet after 200 ms.
FaultInjector::Hosts FaultInjector::lose_packets() { return impair_link(200ms, 5); }

FaultInjector::Hosts FaultInjector::impair_link(std::chrono::milliseconds delay, std::uint32_t percent) {
  heal_cluster();
  Hosts ends = draw_subset(list_members(), 2);
  const auto set_percent = [&](std::uint32_t delayed_percent) {
    cluster_.get_relay().delay_direction({ends[0], ends[1]}, delay, delayed_percent);
    cluster_.get_relay().delay_direction({ends[1], ends[0]}, delay, delayed_percent);
  };
  log_event(fmt::format("the link between servers {} and {} is slow", ends[0], ends[1]));
  set_percent(percent);
  require_recovery("the slow link is avoided", [&](const ClusterStatus& status) {
    return std::ranges::count(status.slow_links, std::pair{ends[0], ends[1]}) > 0;
  });
  set_percent(0);
  return ends;
}

FaultInjector::Hosts FaultInjector::restart_beside_dead_server() {
  heal_cluster();
  Hosts servers = draw_subset(list_members(), failure_tolerance_ + 1);
  const std::uint32_t restarted_server = servers.back();
  const Hosts dead_servers{servers.begin(), servers.end() - 1};
  cluster_.kill_servers(dead_servers);
  require_recovery("the other servers serve", [](const ClusterStatus& /*status*/) { return true; });
  cluster_.stop_server(restarted_server);
  cluster_.restart_server(restarted_server);
  require_recovery("the restarted server is up", [&](const ClusterStatus& status) {
    return status.servers.at(restarted_server).state == ServerState::up;
  });
  for (const std::uint32_t server : dead_servers) cluster_.restart_server(server);
  heal_cluster();
  return servers;
}

FaultInjector::Hosts FaultInjector::list_members() const {
  Hosts servers = list_running_servers();
  std::erase_if(servers,
                [&](std::uint32_t server) { return !membership_.is_member(static_cast<ServerId>(server)); });
  return servers;
}

}  // namespace fieldlock::campaign
