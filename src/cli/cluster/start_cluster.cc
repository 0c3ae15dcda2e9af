#include <algorithm>
#include <map>
#include <thread>
#include <tuple>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/membership_query.h"
#include "cli/cluster/server_process.h"
#include "common/config/files.h"
#include "common/config/server_lock.h"
#include "common/net/listener.h"
#include "fieldlock/client.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 100ms;
/// How long a serving cluster waits for its restarted servers to be up. Copying a large store takes longer.
constexpr Duration catch_up_timeout = 30s;
/// Servers that have each lost other shards elect leaders well within this time.
constexpr Duration lost_data_timeout = 10s;

OrError<ClusterConfigs> create_local_cluster(const StartOptions& options) {
  const std::uint32_t server_count = options.server_count.value_or(default_server_count);
  if (auto valid = validate_cluster_map({.server_count = server_count, .shard_count = server_count});
      !valid) {
    return std::unexpected(valid.error());
  }
  auto configs =
      create_cluster_configs(std::vector<std::string>(server_count, "127.0.0.1"), options.settings);
  if (!configs) return configs;
  // Stored settings are kept, so a port in use must be found before they are written.
  for (const ServerConfig& config : configs->servers) {
    for (const Address& address : {config.client_listen_address, config.peer_listen_address,
                                   config.metrics_listen_address.value_or(config.peer_listen_address)}) {
      if (const auto socket = open_listening_socket(address); !socket) {
        return make_failure("{}; choose another --base-port", socket.error());
      }
    }
  }
  if (auto written = write_cluster_configs(options.directory, *configs); !written) {
    return std::unexpected(written.error());
  }
  return configs;
}

std::vector<std::string> list_ignored_options(const StartOptions& options, const ClusterConfigs& configs) {
  const ClusterMap& map = configs.current_map;
  std::vector<std::string> warnings;
  const auto compare_option = [&](std::string_view name, std::optional<std::uint32_t> given,
                                  std::int64_t value) {
    if (given && *given != value) {
      warnings.push_back(fmt::format("ignored {} {}: the existing cluster keeps {}", name, *given, value));
    }
  };
  compare_option("--servers", options.server_count, std::ssize(configs.servers));
  compare_option("--base-port", options.settings.base_port, configs.client.servers.front().port);
  compare_option("--lease-ms", options.settings.lease_ms, map.lease_duration / 1ms);
  compare_option("--failure-tolerance", options.settings.failure_tolerance, map.failure_tolerance);
  compare_option("--shards", options.settings.shard_count, map.shard_count);
  if (!options.settings.racks.empty() && map.membership.servers.empty())
    warnings.emplace_back("ignored --racks: the existing cluster has none");
  const std::optional<StoreConfig>& store = configs.servers.front().store;
  if (options.settings.store && options.settings.store != store) {
    warnings.push_back(store ? "ignored --store and its key: the existing cluster keeps " +
                                   format_store_location(store->location)
                             : "ignored --store: the existing cluster has none");
  }
  return warnings;
}

std::uint32_t sum_reports(const ClusterStatus& status, std::uint32_t ServerReport::* member) {
  std::uint32_t total = 0;
  for (const ServerReport& report : status.servers) total += report.*member;
  return total;
}

/// Launches the servers of one cluster directory, and waits until the cluster is ready.
class Launcher {
 public:
  Launcher(const StartOptions& options, std::filesystem::path executable, const ClusterConfigs& configs)
      : options_(options),
        executable_(std::move(executable)),
        shard_count_(configs.servers.front().cluster_map.shard_count),
        membership_(configs.current_map.get_membership()) {
    for (const ServerConfig& config : configs.servers) {
      const std::uint32_t server = std::to_underlying(config.server);
      directories_[server] = get_server_directory(options.directory, server);
      if (is_present(directories_[server] / config.data_directory)) is_first_start_ = false;
    }
  }

  OrError<> start_servers(const Cluster& cluster, StartReport& report) {
    const TimePoint start_time = BootClock::now();
    for (TimePoint intact_time = start_time;; std::this_thread::sleep_for(poll_interval)) {
      if (auto launched = launch_missing_servers(); !launched) return abandon_start(launched.error());
      report.started_server_count = static_cast<std::uint32_t>(processes_.size());
      const auto status = cluster.get_status();
      if (auto running = check_launched_servers(); !running) {
        has_server_exited_ = true;
        return running;
      }
      if (!status) return abandon_start(status.error().message);
      if (!has_lost_all_data(*status)) intact_time = BootClock::now();
      if (BootClock::now() - intact_time >= lost_data_timeout) {
        return abandon_start(
            fmt::format("the data of every server in {} is absent or damaged; see \"Damaged data\" in "
                        "guide/operations.md",
                        options_.directory.string()));
      }
      const Duration elapsed = BootClock::now() - start_time;
      if (is_serving(*status) && have_launched_servers(*status, {ServerState::up})) return {};
      if (is_serving(*status) && !is_first_start_ && elapsed >= catch_up_timeout &&
          have_launched_servers(*status, {ServerState::up, ServerState::catching_up})) {
        report.warnings.emplace_back("every shard serves, but a server is still catching up");
        return {};
      }
      if (elapsed >= options_.timeout) return describe_timeout(*status);
    }
  }

  /// Follows a failed start_servers, without the lock of the cluster directory. If a server has exited, it
  /// stops the others, after it has given the files their membership.
  [[nodiscard]] OrError<> finish_failed_start(const std::string& message) const {
    if (!has_server_exited_) return std::unexpected(message);
    const auto has_answered = [&](const OrError<MembershipReplies>& replies, std::size_t index) {
      const auto server = static_cast<ServerId>(launched_servers_[index]);
      return replies && (!replies->answers.contains(server) || replies->answers.at(server).has_value());
    };
    const TimePoint deadline = BootClock::now() + first_contact_timeout;
    for (bool is_complete = false; !is_complete && BootClock::now() < deadline;) {
      const auto replies = refresh_membership(options_.directory, StatusCall{});
      is_complete = true;
      for (std::size_t index = 0; index < processes_.size(); ++index)
        is_complete =
            is_complete && (has_answered(replies, index) || processes_[index].wait_for_exit(poll_interval));
    }
    return abandon_start(message);
  }

 private:
  /// Runs in every round, because a server that was just killed may still have held its lock in the first.
  OrError<> launch_missing_servers() {
    for (const auto& [server, directory] : directories_) {
      if (std::ranges::count(launched_servers_, server) > 0 || find_running_server(directory)) continue;
      auto process = ServerProcess::launch_server(executable_, directory);
      if (!process) return std::unexpected(process.error());
      launched_servers_.push_back(server);
      processes_.push_back(std::move(*process));
    }
    return {};
  }

  /// Such a server may be unable to start, which is a reason to replace it.
  [[nodiscard]] bool is_being_removed(std::uint32_t server) const {
    return server < membership_.servers.size() && membership_.servers[server].is_removed;
  }

  [[nodiscard]] OrError<> check_launched_servers() const {
    for (std::size_t index = 0; index < processes_.size(); ++index) {
      const std::uint32_t server = launched_servers_[index];
      if (is_being_removed(server) || !processes_[index].wait_for_exit(0s)) continue;
      return make_failure("server {} exited; {} ends with: {}", server,
                          get_server_log_path(directories_.at(server)).string(),
                          processes_[index].read_last_log_line());
    }
    return {};
  }

  [[nodiscard]] OrError<> abandon_start(const std::string& message) const {
    const auto stopped = stop_processes(processes_);
    return std::unexpected(stopped ? message : message + "; " + stopped.error());
  }

  [[nodiscard]] bool has_lost_all_data(const ClusterStatus& status) const {
    return status.get_serving_shard_count() == 0 && std::ranges::all_of(directories_, [&](const auto& item) {
             return status.servers[item.first].is_rebuilding;
           });
  }

  [[nodiscard]] bool is_serving(const ClusterStatus& status) const {
    return sum_reports(status, is_first_start_ ? &ServerReport::preferred_shard_count
                                               : &ServerReport::led_shard_count) == shard_count_;
  }

  /// A server that was not launched here counts too if it has since exited: the next round launches it.
  [[nodiscard]] bool have_launched_servers(const ClusterStatus& status,
                                           std::initializer_list<ServerState> states) const {
    return std::ranges::all_of(directories_,
                               [&](const auto& item) {
                                 return is_being_removed(item.first) ||
                                        find_running_server(item.second).has_value();
                               }) &&
           std::ranges::all_of(launched_servers_, [&](std::uint32_t server) {
             const ServerReport& report = status.servers[server];
             return std::ranges::count(states, report.state) > 0 || !report.is_member() ||
                    is_being_removed(server);
           });
  }

  [[nodiscard]] OrError<> describe_timeout(const ClusterStatus& status) const {
    return make_failure(
        "the cluster is not ready after {} s: {} of {} shards serve and {} of {} servers are up; the servers "
        "keep "
        "running, and each has a server.log under {}",
        options_.timeout.count(), sum_reports(status, &ServerReport::led_shard_count), shard_count_,
        std::ranges::count(status.servers, ServerState::up, &ServerReport::state), directories_.size(),
        options_.directory.string());
  }

  const StartOptions& options_;
  std::filesystem::path executable_;
  std::uint32_t shard_count_;
  Membership membership_;
  bool is_first_start_ = true;
  bool has_server_exited_ = false;
  std::map<std::uint32_t, std::filesystem::path> directories_;  ///< By server id.
  std::vector<std::uint32_t> launched_servers_;
  std::vector<ServerProcess> processes_;  ///< Parallel to launched_servers_.
};

OrError<StartReport> start_configured_servers(const StartOptions& options) {
  if (options.directory.empty()) return make_failure("the cluster directory must not be an empty path");
  const auto executable = find_server_executable(options.server_executable);
  if (!executable) return std::unexpected(executable.error());

  StartReport report{.client_config_path = get_client_config_path(options.directory)};
  const auto configs = is_present(report.client_config_path) ? read_local_cluster(options.directory)
                                                             : create_local_cluster(options);
  if (!configs) return std::unexpected(configs.error());
  report.server_count = static_cast<std::uint32_t>(configs->servers.size());
  report.warnings = list_ignored_options(options, *configs);

  Launcher launcher{options, *executable, *configs};
  const OrError<> started = [&]() -> OrError<> {
    // Concurrent starts take turns; otherwise both would launch each server, and one would report a failure.
    const auto lock = lock_cluster_directory(options.directory);
    if (!lock) return std::unexpected(lock.error());
    const auto cluster = Cluster::open(report.client_config_path);
    if (!cluster) return std::unexpected(cluster.error().message);
    return launcher.start_servers(*cluster, report);
  }();
  if (!started) return std::unexpected(launcher.finish_failed_start(started.error()).error());
  return report;
}

/// Gives the files of `directory` the membership of the running servers. Returns whether they then have a
/// newer one than `old_configs`.
bool learn_newer_membership(const std::filesystem::path& directory, const ClusterConfigs& old_configs) {
  std::ignore = refresh_membership(directory, StatusCall{});
  const auto configs = read_local_cluster(directory);
  return configs && configs->current_map.membership.version > old_configs.current_map.membership.version;
}

}  // namespace

OrError<StartReport> start_cluster(const StartOptions& options) {
  const auto old_configs = read_local_cluster(options.directory);
  auto report = start_configured_servers(options);
  // An interrupted command can have committed a change that the files lack. It may remove the server whose
  // exit has failed the start.
  if (!report) {
    const bool is_outdated = old_configs && learn_newer_membership(options.directory, *old_configs);
    return is_outdated ? start_configured_servers(options) : report;
  }
  const auto replies =
      refresh_membership(options.directory, StatusCall{}, BootClock::now() + first_contact_timeout);
  const auto configs = replies ? read_local_cluster(options.directory) : std::unexpected(replies.error());
  if (!configs) report->warnings.push_back(configs.error());
  if (!configs || configs->servers.size() <= report->server_count) return report;
  auto second_report = start_configured_servers(options);
  if (second_report) second_report->started_server_count += report->started_server_count;
  return second_report;
}

}  // namespace fieldlock
