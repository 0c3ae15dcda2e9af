#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "history/checker.h"
#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {

/// What the clients of a LoadedCluster got during some time.
struct Service {
  std::size_t call_count = 0;
  Duration p99_latency{};
  Duration max_latency{};
};

/// A cluster with one directory on all servers. A movable client of each server keeps creating, reading and
/// changing files there. No call may fail, and the history is checked at the end.
class LoadedCluster : public DirectedCluster {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  explicit LoadedCluster(std::uint64_t seed, std::uint32_t server_count = 5,
                         const NodeOptions& node_options = {}) {
    random = Random{seed};
    options = node_options;
    options.cluster_map = {server_count, 2 * server_count, (server_count - 1) / 2};
    if (seed % 2 == 0) options.loops = {.session_loop_count = 1, .shard_loop_count = 1};
    EXPECT_TRUE(start_servers());
    for (std::uint32_t index = 0; index < server_count; ++index) {
      clients
          .emplace_back(
              world, network, history, random.draw_seed(),
              SessionCoreOptions{.server_count = server_count, .first_server = static_cast<ServerId>(index)})
          .start();
    }
    EXPECT_TRUE(execute(clients.front(), Mkdir{"/d", 0777, 8, server_count}).result);
    for (ClientProcess& client : clients) schedule_call(client, 0, {});
    world.run_for(2s);
  }

  ~LoadedCluster() {
    for (ClientProcess& client : clients) client.crash();
    const history::Report report = history::check_history(history.records, {});
    EXPECT_EQ(report.get_verdict(), history::Verdict::passed) << history::format_report(report);
  }

  Service measure_service(Duration duration) {
    latencies_.clear();
    world.run_for(duration);
    if (latencies_.empty()) return {};
    std::ranges::sort(latencies_);
    return {latencies_.size(), latencies_[latencies_.size() * 99 / 100], latencies_.back()};
  }

  /// Expects, from 10 s after the start of a fault, 80% of the calls of `healthy` and three times its p99.
  void expect_recovery(const Service& healthy) {
    world.run_for(10s);
    const Service service = measure_service(measurement_duration);
    EXPECT_GE(service.call_count, healthy.call_count * 8 / 10);
    EXPECT_LE(service.p99_latency, 3 * healthy.p99_latency);
  }

  /// Pauses `server` for the first `pause` of each `period`, during `duration`.
  void cycle_pauses(std::size_t server, Duration pause, Duration period, Duration duration) {
    for (Duration delay{}; delay < duration; delay += period)
      world.schedule(delay, [this, server, pause] { servers.at(server).pause(pause); });
  }

  [[nodiscard]] Degradation get_degradation(std::size_t server) {
    return servers.at(server).get_status().degradation;
  }
  [[nodiscard]] std::uint64_t get_count(const char* name) { return world.get_counters().get(name); }
  [[nodiscard]] std::ptrdiff_t count_sessions(std::uint32_t server) const {
    return std::ranges::count(clients, static_cast<ServerId>(server), &ClientProcess::get_server);
  }
  [[nodiscard]] bool wait_until_balanced(Duration timeout) {
    const auto has_own_shards = [](ServerProcess& server) {
      return server.get_status().preferred_shard_count == 2;
    };
    return world.run_until([&] { return std::ranges::all_of(servers, has_own_shards); }, timeout);
  }

  static constexpr Duration measurement_duration = 3s;

 private:
  /// A job creates a file, reads it until it is cached, and changes it.
  void schedule_call(ClientProcess& client, int step_index, std::string path) {
    if (step_index == 0) path = "/d/" + std::to_string(file_count_++);
    client.run_after(20ms, [this, &client, step_index, path] {
      const std::vector<AnyRequest> steps{Create{path}, Stat{path}, Stat{path}, Chmod{path, 0600}};
      client.execute(steps.at(step_index), {{}, 60s},
                     [this, &client, path, next_index = (step_index + 1) % 4](const HistoryRecord& record) {
                       EXPECT_TRUE(record.result) << path;
                       latencies_.emplace_back(record.end_ns - record.start_ns);
                       schedule_call(client, next_index, path);
                     });
    });
  }

  std::uint64_t file_count_ = 0;
  std::vector<Duration> latencies_;
};

}  // namespace fieldlock::simulation
