#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <sstream>

#include "cli/maintenance/backup.h"
#include "cli/maintenance/restore.h"
#include "cli/maintenance/scrub.h"
#include "simulation/client_process.h"
#include "simulation/configuration.h"
#include "simulation/maintenance/operator_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {

/// A simulated cluster in a world of its own, with a client and an operator.
class OperatedCluster {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// `configure` and `prepare` run for each server, before its construction and its first start.
  OperatedCluster(std::uint64_t seed, const Configuration& configuration,
                  const std::function<void(NodeOptions&)>& configure = {},
                  const std::function<void(ServerProcess&)>& prepare = {})
      : random(seed), network(world, random.draw_seed(), configuration.max_network_latency) {
    NodeOptions options = configuration.node;
    const std::uint32_t server_count = options.cluster_map.server_count;
    for (std::uint32_t id = 0; id < server_count; ++id) {
      options.server = static_cast<ServerId>(id);
      if (configure) configure(options);
      servers.emplace_back(world, network, random.draw_seed(), options, configuration.disk);
      if (prepare) prepare(servers.back());
    }
    for (ServerProcess& server : servers) server.start();
    operator_process.emplace(world, network, random.draw_seed(), server_count);
    add_client().start();
    EXPECT_TRUE(execute(Stat{"/"}));
  }

  ~OperatedCluster() {
    operator_process->crash();
    for (ClientProcess& client : clients) client.crash();
    for (ServerProcess& server : servers) server.crash(true);
  }

  static Configuration make_configuration(std::uint32_t server_count, std::uint32_t shard_count) {
    return {.node = {.cluster_map = {server_count, shard_count, (server_count - 1) / 2}},
            .max_network_latency = 500us};
  }

  ClientProcess& add_client() {
    return clients.emplace_back(
        world, network, history, random.draw_seed(),
        SessionCoreOptions{.server_count = static_cast<std::uint32_t>(servers.size())});
  }

  Result<AnyReply> execute(AnyRequest request, std::chrono::milliseconds timeout = 30s) {
    std::optional<Result<AnyReply>> result;
    ClientProcess& client = clients.front();
    client.run_after(0s, [&] {
      client.execute(request, {{}, timeout}, [&](const HistoryRecord& record) { result = record.result; });
    });
    world.run_until([&] { return result.has_value(); }, 2 * timeout);
    return result.value();
  }

  /// Runs a command until it ends or its process crashes.
  template <class Report>
  OrError<Report> run_command(std::function<Task<OrError<Report>>(MaintenanceSession&)> command) {
    OrError<Report> report = make_failure("the operator crashed");
    operator_process->start(
        [&](MaintenanceSession& session) -> Task<> { report = co_await command(session); });
    EXPECT_TRUE(world.run_until([&] { return !operator_process->is_running(); }, 600s));
    operator_process->crash();
    return report;
  }

  OrError<ScrubReport> run_scrub() { return run_command<ScrubReport>(scrub_cluster); }

  /// Returns the bytes of the backup.
  OrError<std::string> run_backup() {
    std::ostringstream output;
    const auto report = run_command<BackupReport>(
        [&](MaintenanceSession& session) { return back_up_cluster(session, output); });
    if (!report) return std::unexpected(report.error());
    return output.str();
  }

  OrError<RestoreReport> run_restore(const std::string& bytes) {
    std::istringstream input{bytes};
    BackupReader backup = BackupReader::open(input, [](std::uint64_t /*entry_count*/) {}).value();
    return run_command<RestoreReport>(
        [&](MaintenanceSession& session) { return restore_cluster(session, backup, true); });
  }

  /// Returns the kinds of the problems that a scrub finds.
  static std::vector<std::string> get_kinds(const ScrubReport& report) {
    std::vector<std::string> kinds;
    for (const ScrubProblem& problem : report.problems) kinds.push_back(problem.kind);
    return kinds;
  }

  /// After some quiet, a scrub must find no problem, and the root's totals must equal its recount.
  RecursiveTotals expect_exact_tree() {
    world.run_for(5s);
    const OrError<ScrubReport> report = run_scrub();
    EXPECT_TRUE(report) << report.error();
    if (!report) return {};
    for (const ScrubProblem& problem : report->problems) ADD_FAILURE() << problem.message;
    EXPECT_EQ(report->unreported_part_count, 0U);
    EXPECT_EQ(std::get<TotalsReply>(execute(Totals{"/"}).value()).totals, report->totals);
    return report->totals;
  }

  /// Crashes the operator's process when the servers have recorded `probe` `count` more times.
  void crash_operator_at(std::string_view probe, std::uint64_t count) {
    const std::uint64_t end = world.get_counters().get(probe) + count;
    for (ServerProcess& server : servers) {
      server.set_probe_observer([=, this](ServerProcess& /*server*/, std::string_view name) {
        if (name == probe && world.get_counters().get(probe) == end)
          world.schedule(0s, [this] { operator_process->crash(); });
      });
    }
  }

  static void crash_server_at(ServerProcess& server, std::string_view probe) {
    server.set_probe_observer([=](ServerProcess& observed, std::string_view name) {
      if (name == probe) observed.request_crash(true);
    });
  }

  Random random;
  World world{false};
  Network network;
  History history;
  std::deque<ServerProcess> servers;
  std::deque<ClientProcess> clients;
  std::optional<OperatorProcess> operator_process;
};

}  // namespace fieldlock::simulation
