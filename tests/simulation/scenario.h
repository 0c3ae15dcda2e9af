#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "client/message_codec.h"
#include "history/checker.h"
#include "simulation/client_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {

inline constexpr std::uint64_t seed_count = 12;
inline constexpr Duration lease_duration = ClusterMap{}.lease_duration;
inline constexpr Duration write_margin = 200ms;
inline constexpr Duration max_election_duration = 1s;
inline constexpr std::uint32_t old_mode = 0644;
inline constexpr std::uint32_t new_mode = 0600;

/// The client side of the operator's connections. The scenarios observe effects, not replies.
class OperatorEndpoint final : public ClientEndpoint {
 public:
  void receive(ServerId /*server*/, ConnectionId /*connection*/,
               std::optional<std::string> /*frame*/) override {}
};

/// A cluster with the file "/f". Its history is checked when it is destroyed.
class Scenario {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  Scenario(std::uint64_t seed, std::uint32_t server_count, std::uint32_t shard_count,
           const LoopOptions& loops = {})
      : seed_(seed), random_(seed), network_(world_, random_.draw_seed(), 500us) {
    NodeOptions options{.loops = loops};
    options.cluster_map = {server_count, shard_count, (server_count - 1) / 2};
    for (std::uint32_t index = 0; index < server_count; ++index) {
      options.server = static_cast<ServerId>(index);
      servers_.emplace_back(world_, network_, random_.draw_seed(), options, SimulatedDiskOptions{});
    }
    for (ServerProcess& server : servers_) server.start();
    wait_until_up();
    EXPECT_TRUE(execute(add_client(0), Create{"/f", old_mode}).result);
    run_for(random_.draw_duration(2s, 4s));
    EXPECT_EQ(get_server(0).get_led_shard_count(), 1U);
  }

  ~Scenario() {
    for (ClientProcess& client : clients_) client.crash();
    for (ServerProcess& server : servers_) server.crash(true);
    const history::Report report = history::check_history(history_.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << "seed " << seed_ << "\n"
                                                              << history::format_report(report);
  }

  /// Server 0 is the first authority.
  ServerProcess& get_server(std::size_t index) { return servers_.at(index); }
  std::deque<ServerProcess>& get_servers() { return servers_; }
  /// Returns the sum of a probe over all processes.
  std::uint64_t get_probe_count(const char* name) { return world_.get_counters().get(name); }
  void run_for(Duration duration) { world_.run_for(duration); }

  void wait_until_up() {
    EXPECT_TRUE(world_.run_until([&] { return std::ranges::all_of(servers_, &ServerProcess::is_up); }, 30s));
  }

  void declare_lost(std::size_t lost_index) {
    std::string frame;
    client::append_message(frame, Hello{protocol_version, ClientId{1}});
    client::append_message(frame, Call{1, 1000, DeclareLostCall{{static_cast<ServerId>(lost_index)}}});
    const Network::Host host = network_.add_client();
    for (const ServerProcess& server : servers_)
      network_.send_to_server(network_.connect(host, operator_endpoint_, server.get_id()), frame);
  }

  /// Returns a client that can reach only the server `server_index`.
  ClientProcess& add_client(std::size_t server_index) {
    ClientProcess& client =
        clients_.emplace_back(world_, network_, history_, random_.draw_seed(),
                              SessionCoreOptions{.server_count = static_cast<std::uint32_t>(servers_.size()),
                                                 .first_server = static_cast<ServerId>(server_index)});
    block_other_servers(client.get_host(), server_index);
    client.start();
    return client;
  }

  /// Returns a client of `server_index` that has "/f" in its cache and keeps reading `path`.
  ClientProcess& add_holder(std::size_t server_index, const char* path = "/f") {
    ClientProcess& holder = add_client(server_index);
    schedule_read(holder, path);
    execute(holder, Stat{"/f", Groups::ownership});
    run_for(random_.draw_duration(1s, 2s));
    const Result<AnyReply> result = execute(holder, Stat{"/f", Groups::ownership}).result;
    EXPECT_TRUE(result && std::get<StatReply>(*result).is_cached);
    return holder;
  }

  void block_link(Network::Host left, Network::Host right) {
    network_.block(left, right);
    network_.block(right, left);
  }
  void block_direction(Network::Host sender, Network::Host receiver) { network_.block(sender, receiver); }
  void isolate_server(std::size_t index) { block_other_servers(index, index); }
  void heal_network() { network_.heal(); }

  /// Returns the records in the order in which the calls ended.
  std::vector<HistoryRecord> execute_concurrently(ClientProcess& client,
                                                  const std::vector<AnyRequest>& requests,
                                                  std::chrono::milliseconds timeout) {
    std::vector<HistoryRecord> records;
    client.run_after(0s, [&] {
      for (const AnyRequest& request : requests)
        client.execute(request, {{}, timeout},
                       [&](const HistoryRecord& record) { records.push_back(record); });
    });
    while (records.size() < requests.size()) run_for(1ms);
    return records;
  }

  HistoryRecord execute(ClientProcess& client, const AnyRequest& request,
                        std::chrono::milliseconds timeout = 30s) {
    return execute_concurrently(client, {request}, timeout).front();
  }

  /// Changes the mode of "/f", and gives the holders time to return a stale one. Returns the latency.
  Duration change_mode(std::size_t server_index) {
    const Duration latency = measure_write(add_client(server_index), Chmod{"/f", new_mode});
    run_for(lease_duration);
    return latency;
  }

  Duration measure_write(ClientProcess& client, const AnyRequest& request) {
    const HistoryRecord record = execute(client, request);
    EXPECT_TRUE(record.result) << "seed " << seed_;
    return Duration{record.end_ns - record.start_ns};
  }

  /// Adds a client that keeps locking the link group of `path` for `hold_duration`, until `path` is gone.
  void add_locker(const std::string& path, Duration hold_duration) {
    repeat_lock(add_client(0), path, hold_duration);
  }

  /// Crashes the authority, and cuts off server 4 and its client, which keeps reading `path` from its cache.
  void fail_over_with_silent_holder(const char* path) {
    block_link(add_holder(4, path).get_host(), 4);
    isolate_server(4);
    get_server(0).crash(true);
  }

 private:
  void block_other_servers(Network::Host host, std::size_t excluded_index) {
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      if (index != excluded_index) block_link(host, index);
    }
  }

  void schedule_read(ClientProcess& client, const char* path) {
    client.run_after(5ms, [this, &client, path] {
      client.execute(Stat{path, Groups::ownership}, {{}, 20ms},
                     [this, &client, path](const HistoryRecord& /*record*/) { schedule_read(client, path); });
    });
  }

  void repeat_lock(ClientProcess& client, const std::string& path, Duration hold_duration) {
    const auto unlock = [=, this, &client] {
      client.execute(Unlock{path, Groups::link}, {}, [=, this, &client](const HistoryRecord& /*record*/) {
        repeat_lock(client, path, hold_duration);
      });
    };
    client.run_after(0s, [=, &client] {
      client.execute(Lock{path, Groups::link, true}, {}, [=, &client](const HistoryRecord& record) {
        if (record.result) client.run_after(hold_duration, unlock);
      });
    });
  }

  std::uint64_t seed_;
  Random random_;
  World world_{false};
  Network network_;
  History history_;
  OperatorEndpoint operator_endpoint_;
  std::deque<ServerProcess> servers_;
  std::deque<ClientProcess> clients_;
};

inline void run_scenario(std::uint32_t server_count, const std::function<void(Scenario&)>& run_faults,
                         std::uint32_t shard_count = 1, const LoopOptions& loops = {}) {
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scenario scenario{seed, server_count, shard_count, loops};
    run_faults(scenario);
  }
}

}  // namespace fieldlock::simulation
