#include "simulation/traffic.h"

#include <algorithm>

#include "common/base/check.h"
#include "simulation/client_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {
namespace {

constexpr std::uint32_t shard_count_per_server = 4;
constexpr Duration phase_duration = 2s;
/// Lets the cached values that the clients used become idle.
constexpr Duration cached_value_release_duration = 10s;
constexpr Duration timeout = 60s;

class TrafficMeasurement {
 public:
  explicit TrafficMeasurement(const TrafficOptions& options) : options_(options) {
    NodeOptions node{.loops = options.loops};
    node.cluster_map = {options.server_count, options.server_count * shard_count_per_server, 1};
    for (std::uint32_t index = 0; index < options.server_count; ++index) {
      node.server = static_cast<ServerId>(index);
      servers_.emplace_back(world_, network_, random_.draw_seed(), node, SimulatedDiskOptions{}).start();
    }
  }

  std::vector<TrafficPhase> run() {
    check(world_.run_until([&] { return std::ranges::all_of(servers_, &ServerProcess::is_up); }, timeout),
          "all servers start");
    world_.run_for(phase_duration);
    std::vector<TrafficPhase> phases{measure_phase("idle")};
    start_clients();
    world_.run_for(2 * phase_duration);
    phases.push_back(measure_phase("load"));
    // Server 0 leads the root, which every server has replicated.
    servers_.front().crash(true);
    phases.push_back(measure_phase("crash"));
    for (ClientProcess& client : clients_) client.crash();
    world_.run_for(cached_value_release_duration);
    phases.push_back(measure_phase("idle after load"));
    for (ServerProcess& server : servers_) server.crash(true);
    return phases;
  }

 private:
  void start_clients() {
    std::uint32_t directory_count = 0;
    while (clients_.size() < last_paths_.size()) {
      const ServerProcess& server = servers_[clients_.size() % servers_.size()];
      ClientProcess& client = clients_.emplace_back(
          world_, network_, history_, random_.draw_seed(),
          SessionCoreOptions{.server_count = options_.server_count, .first_server = server.get_id()});
      client.start();
      client.run_after(0s, [&, path = fmt::format("/{}", clients_.size() - 1)] {
        client.execute(Mkdir{path}, {{}, 30s}, [&](const HistoryRecord& record) {
          check(record.result.has_value(), "the directories of the load are created");
          ++directory_count;
        });
      });
    }
    check(world_.run_until([&] { return directory_count == clients_.size(); }, timeout),
          "every mkdir finishes");
    for (std::size_t index = 0; index < clients_.size(); ++index) schedule_call(index);
  }

  void schedule_call(std::size_t client_index) {
    const Duration mean_interval = Duration{1s} / options_.calls_per_second;
    clients_[client_index].run_after(random_.draw_duration(0s, 2 * mean_interval), [this, client_index] {
      start_call(client_index);
      schedule_call(client_index);
    });
  }

  void start_call(std::size_t client_index) {
    const std::uint64_t directory =
        (client_index + random_.draw_below(options_.directory_count_per_client)) % options_.server_count;
    ClientProcess& client = clients_[client_index];
    const bool is_create = ++call_count_ % 2 == 0 || last_paths_[client_index].empty();
    // Directory 0 is the root itself, so that the crash always interrupts creates.
    const std::string parent = directory == 0 ? "" : fmt::format("/{}", directory);
    const std::string path =
        is_create ? fmt::format("{}/file-{}", parent, call_count_) : last_paths_[client_index];
    client.execute(is_create ? AnyRequest{Create{path}} : AnyRequest{Stat{path, Groups::size}}, {{}, 30s},
                   [this, client_index, is_create, path](const HistoryRecord& record) {
                     if (!record.result) ++phase_.failed_call_count;
                     if (!is_create) return;
                     last_paths_[client_index] = path;
                     phase_.max_create_duration =
                         std::max(phase_.max_create_duration, Duration{record.end_ns - record.start_ns});
                   });
  }

  TrafficPhase measure_phase(std::string name) {
    phase_ = {std::move(name)};
    std::vector<SentTraffic> before;
    for (const ServerProcess& server : servers_) before.push_back(server.get_sent_traffic());
    world_.run_for(phase_duration);
    history_.records.clear();
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      const SentTraffic after = servers_[index].get_sent_traffic();
      const auto add_rate = [&](double TrafficRates::* rate, std::uint64_t SentTraffic::* count) {
        const double value =
            static_cast<double>(after.*count - before[index].*count) / (phase_duration / 1.0s);
        phase_.mean.*rate += value / options_.server_count;
        phase_.maximum.*rate = std::max(phase_.maximum.*rate, value);
      };
      add_rate(&TrafficRates::frames, &SentTraffic::frame_count);
      add_rate(&TrafficRates::messages, &SentTraffic::message_count);
      add_rate(&TrafficRates::bytes, &SentTraffic::byte_count);
    }
    return phase_;
  }

  TrafficOptions options_;
  Random random_{1};
  World world_{false, std::numeric_limits<std::uint64_t>::max()};
  Network network_{world_, random_.draw_seed(), 500us};
  History history_;
  std::deque<ServerProcess> servers_;
  std::deque<ClientProcess> clients_;
  /// Each client's latest file.
  std::vector<std::string> last_paths_{std::size_t{options_.server_count} * options_.client_count_per_server};
  std::uint64_t call_count_ = 0;
  TrafficPhase phase_;
};

}  // namespace

std::vector<TrafficPhase> measure_traffic(const TrafficOptions& options) {
  return TrafficMeasurement{options}.run();
}

}  // namespace fieldlock::simulation
