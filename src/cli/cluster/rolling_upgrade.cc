#include "cli/cluster/rolling_upgrade.h"

#include <algorithm>
#include <cstdlib>
#include <thread>
#include <utility>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/membership_change.h"
#include "cli/cluster/server_process.h"
#include "common/protocol/server_health.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 100ms;
/// A server that has just been resumed may still be catching up when the next turn begins.
constexpr std::chrono::seconds health_timeout = 10s;
constexpr std::chrono::seconds restart_timeout = 600s;
/// A server that stays up for this long had no fault at the start of it. The last term is the time in which
/// its peers detect its silence.
constexpr Duration min_healthy_duration = max_participation_lag + journal_probe_interval + 1500ms;

/// Returns why the cluster is not healthy, or an empty string.
std::string find_health_problem(const ClusterStatus& status) {
  std::uint32_t serving_shard_count = 0;
  for (const ServerReport& report : status.servers) {
    if (report.is_member() && report.state != ServerState::up)
      return fmt::format("server {} is not up", report.id);
    serving_shard_count += report.led_shard_count;
  }
  if (status.is_membership_changing) return "a change of membership is in progress";
  return serving_shard_count == status.shard_count ? "" : "not every shard serves";
}

class RollingUpgrade {
 public:
  RollingUpgrade(const UpgradeOptions& options, Cluster cluster)
      : options_(options), cluster_(std::move(cluster)) {}

  OrError<> upgrade_servers() {
    const auto status = wait_for_status(find_health_problem, health_timeout);
    if (!status) return make_failure("{}; no server was restarted", status.error());
    const auto servers = select_servers(*status);
    if (!servers) return std::unexpected(servers.error());
    const auto find_problem = [&](const ClusterStatus& current) {
      for (const std::uint32_t server : *servers) {
        if (std::string problem = find_stop_problem(server, current); !problem.empty()) return problem;
      }
      return std::string{};
    };
    if (const auto checked = wait_for_status(find_problem, health_timeout, min_healthy_duration); !checked)
      return make_failure("{}; no server was restarted", checked.error());
    const auto member_count =
        static_cast<std::uint32_t>(std::ranges::count_if(status->servers, &ServerReport::is_member));
    is_draining_ = options_.should_drain && member_count > (2 * status->failure_tolerance) + 1;
    if (!is_draining_ && status->failure_tolerance == 0)
      options_.report_progress("The failure tolerance is 0, so requests wait while their server restarts.");
    for (bool is_first = true; const std::uint32_t server : *servers) {
      if (!std::exchange(is_first, false)) {
        const auto checked = wait_for_status(std::bind_front(find_stop_problem, server), restart_timeout,
                                             min_healthy_duration);
        if (!checked) return make_failure("stopped before server {}: {}", server, checked.error());
      }
      if (auto upgraded = upgrade_server(status->servers[server]); !upgraded)
        return make_failure("stopped at server {}: {}", server, upgraded.error());
    }
    return {};
  }

 private:
  using FindProblem = std::function<std::string(const ClusterStatus&)>;

  [[nodiscard]] OrError<std::vector<std::uint32_t>> select_servers(const ClusterStatus& status) const {
    std::vector<std::uint32_t> servers = options_.servers;
    for (const ServerReport& report : status.servers) {
      if (options_.servers.empty() && report.is_member()) servers.push_back(report.id);
    }
    for (const std::uint32_t server : servers) {
      if (server >= status.servers.size() || !status.servers[server].is_member())
        return make_failure("server {} does not exist, or is drained or removed", server);
      if (options_.restart_command.empty() && !ServerProcess::find_server(get_directory(server))) {
        return make_failure("server {} does not run from {}; pass --restart-command", server,
                            options_.directory.string());
      }
    }
    return servers;
  }

  OrError<> upgrade_server(const ServerReport& before) {
    const std::uint32_t server = before.id;
    if (is_draining_) {
      options_.report_progress(fmt::format("Draining server {}", server));
      const auto drained = change_membership({.directory = options_.directory, .drained_servers = {server}});
      if (!drained) return std::unexpected(drained.error());
    }
    options_.report_progress(fmt::format("Restarting server {}", server));
    if (auto restarted = restart_server(before); !restarted) {
      return make_failure("{}; start it again with either build{}", restarted.error(),
                          is_draining_ ? ", then run `fieldlock cluster resume`" : "");
    }
    if (is_draining_) {
      const auto resumed = change_membership({.directory = options_.directory, .resumed_servers = {server}});
      if (!resumed) return std::unexpected(resumed.error());
    }
    const auto status = wait_for_status(find_health_problem, restart_timeout);
    if (!status) return std::unexpected(status.error());
    options_.report_progress(fmt::format("Server {} is up: {} -> {}", server, before.build_version,
                                         status->servers[server].build_version));
    return {};
  }

  /// Returns when the server answers.
  OrError<> restart_server(const ServerReport& report) {
    auto restarted =
        options_.restart_command.empty() ? relaunch_server(report.id) : run_restart_command(report);
    if (!restarted) return restarted;
    const auto find_problem = [&](const ClusterStatus& status) {
      return status.servers[report.id].build_version.empty() ? "it does not answer" : "";
    };
    if (auto status = wait_for_status(find_problem, restart_timeout); !status)
      return std::unexpected(status.error());
    return {};
  }

  OrError<> relaunch_server(std::uint32_t server) {
    std::vector<ServerProcess> running;
    if (auto process = ServerProcess::find_server(get_directory(server)))
      running.push_back(std::move(*process));
    if (auto stopped = stop_processes(running); !stopped) return stopped;
    auto process = ServerProcess::launch_server(options_.server_executable, get_directory(server));
    if (!process) return std::unexpected(process.error());
    launched_process_ = std::move(*process);
    return {};
  }

  [[nodiscard]] OrError<> run_restart_command(const ServerReport& report) const {
    // parse_address admits no character that the shell treats specially inside single quotes.
    const auto address = parse_address(report.address);
    if (!address) return std::unexpected(address.error());
    const std::string script = fmt::format("export FIELDLOCK_SERVER_ID={} FIELDLOCK_SERVER_HOST='{}'\n{}",
                                           report.id, address->host, options_.restart_command);
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the operator passes a shell command.
    if (std::system(script.c_str()) != 0) return make_failure("--restart-command failed");
    return {};
  }

  /// Returns once `find_problem` has found nothing for `min_duration`.
  [[nodiscard]] OrError<ClusterStatus> wait_for_status(const FindProblem& find_problem,
                                                       std::chrono::seconds timeout,
                                                       Duration min_duration = {}) const {
    std::optional<TimePoint> healthy_since;
    for (const TimePoint deadline = BootClock::now() + timeout;; std::this_thread::sleep_for(poll_interval)) {
      if (launched_process_ && launched_process_->wait_for_exit(0s))
        return make_failure("it exited with: {}", launched_process_->read_last_log_line());
      const TimePoint request_time = BootClock::now();
      auto status = cluster_.get_status();
      if (!status) return std::unexpected(status.error().message);
      const std::string problem = find_problem(*status);
      if (problem.empty()) {
        if (!healthy_since) healthy_since = BootClock::now();
        if (min_duration == 0s || request_time - *healthy_since >= min_duration) return std::move(*status);
        continue;
      }
      healthy_since.reset();
      if (BootClock::now() >= deadline) return make_failure("{} after {} s", problem, timeout.count());
    }
  }

  [[nodiscard]] std::filesystem::path get_directory(std::uint32_t server) const {
    return get_server_directory(options_.directory, server);
  }

  const UpgradeOptions& options_;
  Cluster cluster_;
  bool is_draining_ = false;
  std::optional<ServerProcess> launched_process_;  ///< The latest.
};

}  // namespace

std::string find_stop_problem(std::uint32_t server, const ClusterStatus& status) {
  if (std::string problem = find_health_problem(status); !problem.empty()) return problem;
  for (const auto& [first, second] : status.failed_links) {
    if (first == server || second == server || second >= status.servers.size()) continue;
    // `server` may be the only relay between them.
    if (status.servers[first].is_member() && status.servers[second].is_member())
      return fmt::format("the link between servers {} and {} is down", first, second);
  }
  std::vector<std::uint32_t> low_servers;
  for (const ServerReport& report : status.servers) {
    if (report.id != server && report.is_member() && report.is_disk_low) low_servers.push_back(report.id);
  }
  // A shard refuses growth unless a majority of its voters runs and has space.
  if (low_servers.empty() || low_servers.size() < status.failure_tolerance) return "";
  return fmt::format("without server {}, requests would fail with ENOSPC: disk space is low on server {}",
                     server, fmt::join(low_servers, " and "));
}

OrError<> upgrade_cluster(const UpgradeOptions& options) {
  UpgradeOptions resolved = options;
  if (options.restart_command.empty()) {
    auto executable = find_server_executable(options.server_executable);
    if (!executable) return std::unexpected(executable.error());
    resolved.server_executable = std::move(*executable);
  }
  auto cluster = Cluster::open(get_client_config_path(options.directory));
  if (!cluster) return std::unexpected(cluster.error().message);
  return RollingUpgrade{resolved, std::move(*cluster)}.upgrade_servers();
}

}  // namespace fieldlock
