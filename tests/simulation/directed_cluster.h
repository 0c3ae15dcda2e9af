#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "simulation/client_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {

/// A simulated cluster whose options, calls and faults a test chooses.
struct DirectedCluster {  // NOLINT(cppcoreguidelines-special-member-functions)
  ~DirectedCluster() {
    for (ClientProcess& client : clients) client.crash();
    for (ServerProcess& server : servers) server.crash(true);
  }

  /// Starts the servers of `options`. Returns whether all came up.
  [[nodiscard]] bool start_servers(std::uint32_t spare_server_count = 0) {
    for (std::uint32_t index = 0; index < options.cluster_map.server_count + spare_server_count; ++index) {
      options.server = static_cast<ServerId>(index);
      servers.emplace_back(world, network, random.draw_seed(), options, SimulatedDiskOptions{});
    }
    for (ServerProcess& server : servers) server.start();
    world.run_for(3s);
    return wait_until_up();
  }

  [[nodiscard]] bool wait_until_up() {
    return world.run_until([&] { return std::ranges::all_of(servers, &ServerProcess::is_up); }, 30s);
  }

  ClientProcess& add_client(ServerId first_server = {}) {
    ClientProcess& client =
        clients.emplace_back(world, network, history, random.draw_seed(),
                             SessionCoreOptions{.server_count = options.cluster_map.server_count,
                                                .first_server = first_server,
                                                .is_pinned = true});
    client.start();
    return client;
  }

  /// Returns the records in the order in which the calls ended.
  std::vector<HistoryRecord> execute_concurrently(ClientProcess& client,
                                                  const std::vector<AnyRequest>& requests,
                                                  std::chrono::milliseconds timeout = 30s) {
    std::vector<HistoryRecord> records;
    client.run_after(0s, [&] {
      for (const AnyRequest& request : requests)
        client.execute(request, {{}, timeout},
                       [&](const HistoryRecord& record) { records.push_back(record); });
    });
    while (records.size() < requests.size()) world.run_for(1ms);
    return records;
  }

  HistoryRecord execute(ClientProcess& client, const AnyRequest& request) {
    return execute_concurrently(client, {request}).front();
  }

  NodeOptions options;
  Random random{1};
  World world{false};
  Network network{world, random.draw_seed(), 500us};
  History history;
  std::deque<ServerProcess> servers;
  std::deque<ClientProcess> clients;
};

}  // namespace fieldlock::simulation
