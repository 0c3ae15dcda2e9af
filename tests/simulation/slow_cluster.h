#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "simulation/client_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {

/// Five servers with default options, whose round trips take 5 ms and syncs 3 ms on average. Each has one
/// client, which can reach no other server.
class SlowCluster {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  static constexpr std::uint32_t server_count = 5;

  explicit SlowCluster(std::uint64_t seed, const TotalsOptions& totals_options = {})
      : random(seed), network(world, random.draw_seed(), 4ms) {
    NodeOptions options;
    options.authority.totals = totals_options;
    options.cluster_map = {server_count, 2 * server_count, (server_count - 1) / 2};
    for (std::uint32_t index = 0; index < server_count; ++index) {
      options.server = static_cast<ServerId>(index);
      servers.emplace_back(world, network, random.draw_seed(), options,
                           SimulatedDiskOptions{.min_latency = 2ms, .max_latency = 4ms});
      servers.back().set_probe_observer(
          [this](ServerProcess& /*server*/, std::string_view probe) { ++probe_counts[std::string{probe}]; });
    }
    for (std::uint32_t index = 0; index < server_count; ++index) {
      ClientProcess& client = clients_.emplace_back(
          world, network, history_, random.draw_seed(),
          SessionCoreOptions{.server_count = server_count, .first_server = static_cast<ServerId>(index)});
      for (std::uint32_t other_index = 0; other_index < server_count; ++other_index) {
        if (other_index != index) network.block(client.get_host(), other_index);
      }
      client.start();
    }
  }

  ~SlowCluster() {
    for (ClientProcess& client : clients_) client.crash();
    for (ServerProcess& server : servers) server.crash(true);
  }

  /// Starts the servers that are not running, and waits until each leads its two shards.
  void start_servers() {
    for (ServerProcess& server : servers) server.start();
    const auto is_ready = [](ServerProcess& server) {
      return server.is_up() && server.get_led_shard_count() == 2;
    };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(servers, is_ready); }, 30s));
  }

  /// Sends `request` through server `server_index`, and fails the test unless it succeeds.
  template <class Request>
  Request::Reply execute_call(Request request, std::size_t server_index = 1) {
    std::optional<Result<AnyReply>> result;
    ClientProcess& client = clients_.at(server_index);
    client.run_after(0s, [&] {
      client.execute(std::move(request), {}, [&](const HistoryRecord& record) { result = record.result; });
    });
    while (!result) world.run_for(1ms);
    EXPECT_TRUE(*result) << get_status_name(result->error().status);
    return *result ? std::get<typename Request::Reply>(**result) : typename Request::Reply{};
  }

  std::map<std::string, std::uint64_t> probe_counts;
  World world{false};
  Random random;
  Network network;
  std::deque<ServerProcess> servers;

 private:
  History history_;
  std::deque<ClientProcess> clients_;
};

}  // namespace fieldlock::simulation
