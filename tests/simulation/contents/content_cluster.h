#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "cli/maintenance/scrub.h"
#include "simulation/configuration.h"
#include "simulation/contents/simulated_mount.h"
#include "simulation/maintenance/operator_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {

/// A simulated cluster with a content store.
class ContentCluster {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  explicit ContentCluster(std::uint64_t seed, const Configuration& configuration = make_configuration())
      : random(seed), network(world, random.draw_seed(), configuration.max_network_latency) {
    bucket.random.seed(random.draw_seed());
    bucket.get_time_ns = [this] { return world.get_time().count(); };
    NodeOptions options = configuration.node;
    for (std::uint32_t id = 0; id < options.cluster_map.server_count; ++id) {
      options.server = static_cast<ServerId>(id);
      servers.emplace_back(world, network, random.draw_seed(), options, configuration.disk)
          .set_content_store(bucket);
    }
    for (ServerProcess& server : servers) server.start();
    operator_process_.emplace(world, network, random.draw_seed(), options.cluster_map.server_count);
  }

  ~ContentCluster() {
    mounts.clear();
    operator_process_->crash();
    for (ClientProcess& client : clients) client.crash();
    for (ServerProcess& server : servers) server.crash(true);
  }

  static Configuration make_configuration() {
    return {.node = {.cluster_map = {3, 2, 1}}, .max_network_latency = 500us};
  }

  ClientProcess& add_client() {
    return clients.emplace_back(
        world, network, history, random.draw_seed(),
        SessionCoreOptions{.server_count = static_cast<std::uint32_t>(servers.size())});
  }

  SimulatedMount& add_mount(const contents::FileOptions& options = {}) {
    mounts.emplace_back(world, add_client(), bucket, options).start();
    return mounts.back();
  }

  /// Runs the task that `start_task` returns, and yields its result.
  template <class Start>
  auto run_task(SimulatedMount& mount, Start start_task, Duration timeout = 300s) {
    using Value = decltype(start_task().await_resume());
    std::optional<std::conditional_t<std::is_void_v<Value>, std::monostate, Value>> result;
    mount.spawn([&]() -> Task<> {
      if constexpr (std::is_void_v<Value>) {
        co_await start_task();
        result.emplace();
      } else {
        result.emplace(co_await start_task());
      }
    });
    if (!world.run_until([&] { return result.has_value(); }, timeout)) {
      mount.crash();
      throw std::runtime_error{"a task did not end within its timeout"};
    }
    return std::move(*result);
  }

  Result<AnyReply> execute(SimulatedMount& mount, const AnyRequest& request) {
    return run_task(mount, [&] { return mount.execute(request); });
  }

  /// Returns the messages of the problems that a scrub finds.
  std::vector<std::string> run_scrub() {
    std::vector<std::string> messages{"the scrub did not end"};
    operator_process_->start([&](MaintenanceSession& session) -> Task<> {
      const OrError<ScrubReport> report = co_await scrub_cluster(session);
      messages.clear();
      if (!report) co_return messages.push_back(report.error());
      for (const ScrubProblem& problem : report->problems) messages.push_back(problem.message);
    });
    world.run_until([&] { return !operator_process_->is_running(); }, 600s);
    operator_process_->crash();
    return messages;
  }

  [[nodiscard]] std::uint64_t get_count(std::string_view probe) { return world.get_counters().get(probe); }

  Random random;
  World world{std::getenv("FIELDLOCK_TRACE") != nullptr};
  Network network;
  History history;
  MemoryBucket bucket;
  std::deque<ServerProcess> servers;
  std::deque<ClientProcess> clients;
  std::deque<SimulatedMount> mounts;

 private:
  std::optional<OperatorProcess> operator_process_;
};

}  // namespace fieldlock::simulation
