#include "cluster/support/controlled_cluster.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/server_process.h"
#include "cluster/support/take_value.h"
#include "common/config/files.h"
#include "common/config/server_lock.h"

namespace fieldlock {
namespace {

ServerProcess find_server(const std::filesystem::path& server_directory) {
  auto process = ServerProcess::find_server(server_directory);
  if (!process) throw std::runtime_error(server_directory.string() + " has no running server");
  return std::move(*process);
}

void replace_directory(const std::filesystem::path& destination, const std::filesystem::path& source) {
  std::filesystem::remove_all(destination);
  std::filesystem::copy(source, destination, std::filesystem::copy_options::recursive);
}

}  // namespace

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (!condition()) {
    if (BootClock::now() >= deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

ControlledCluster::ControlledCluster(StartOptions options, bool is_relayed,
                                     std::optional<Duration> content_retention)
    : options_(std::move(options)) {
  if (!std::filesystem::exists(get_client_config_path(options_.directory)))
    write_configs(is_relayed, content_retention);
  start_all_servers();
}

void ControlledCluster::write_configs(bool is_relayed, std::optional<Duration> content_retention) {
  ClusterConfigs configs = take_value(
      create_cluster_configs(std::vector<std::string>(get_server_count(), "127.0.0.1"), options_.settings));
  for (std::uint32_t server = 0; server < get_server_count(); ++server) {
    // Servers have several loops on a host of any size.
    configs.servers[server].session_loop_count = configs.servers[server].shard_loop_count =
        get_server_count() <= 5 ? 2 : 1;
    // All concurrent clusters would confine their loops to the same half of the cores, where a woken loop
    // cannot preempt a busy one.
    configs.servers[server].uses_realtime_threads = false;
    if (content_retention) configs.servers[server].content_retention_ms = *content_retention / 1ms;
    configs.servers[server].uses_unix_sockets = false;  // Separate machines use TCP.
    std::vector<Address>& addresses = configs.servers[server].peer_addresses;
    for (std::uint32_t peer = 0; peer < get_server_count(); ++peer) {
      if (is_relayed && peer != server) addresses[peer] = relay_.add_route({server, peer}, addresses[peer]);
    }
  }
  take_value(write_cluster_configs(options_.directory, configs));
}

std::filesystem::path ControlledCluster::write_relayed_client_config(std::uint32_t host) {
  ClientConfig config = take_value(read_client_config(get_client_config_path(options_.directory)));
  for (std::uint32_t server = 0; server < get_server_count(); ++server) {
    config.servers[server] = relay_.add_route({host, server}, config.servers[server]);
  }
  std::filesystem::path path = options_.directory / fmt::format("client-{}.toml", host);
  take_value(write_client_config(path, config));
  return path;
}

void ControlledCluster::kill_server(std::uint32_t server) const { kill_servers({server}); }

void ControlledCluster::kill_servers(const std::vector<std::uint32_t>& servers) const {
  std::vector<ServerProcess> processes;
  for (const std::uint32_t server : servers) processes.push_back(find_server(get_directory(server)));
  for (const ServerProcess& process : processes) take_value(process.send_signal(SIGKILL));
  for (const ServerProcess& process : processes) {
    if (!process.wait_for_exit(60s)) throw std::runtime_error("a server has not exited after SIGKILL");
  }
}

void ControlledCluster::stop_server(std::uint32_t server) const {
  std::vector<ServerProcess> processes;
  processes.push_back(find_server(get_directory(server)));
  take_value(stop_processes(processes));
}

void ControlledCluster::pause_server(std::uint32_t server) const {
  take_value(find_server(get_directory(server)).send_signal(SIGSTOP));
}

void ControlledCluster::resume_server(std::uint32_t server) const {
  take_value(find_server(get_directory(server)).send_signal(SIGCONT));
}

void ControlledCluster::restart_server(std::uint32_t server) const {
  const std::filesystem::path directory = get_directory(server);
  const auto process = take_value(ServerProcess::launch_server(options_.server_executable, directory));
  const auto has_started = [&] { return find_running_server(directory) == process.get_pid(); };
  if (!wait_until([&] { return has_started() || process.wait_for_exit(0s); }) || !has_started()) {
    throw std::runtime_error("a server did not start: " + process.read_last_log_line());
  }
}

void ControlledCluster::start_relayed_server(std::uint32_t server) {
  const ClientConfig client = take_value(read_client_config(get_client_config_path(options_.directory)));
  const std::filesystem::path path = get_server_config_path(get_directory(server));
  ServerConfig config = take_value(read_server_config(path));
  for (std::uint32_t peer = 0; peer < server; ++peer)
    config.peer_addresses[peer] = relay_.add_route({server, peer}, get_peer_address(client.servers[peer]));
  take_value(write_server_config(path, config));
  restart_server(server);
}

void ControlledCluster::start_all_servers() const {
  take_value(start_cluster(options_));
  if (!wait_until([&] { return is_healthy(); })) throw std::runtime_error("a server is not up");
}

void ControlledCluster::wipe_server(std::uint32_t server) const {
  std::filesystem::remove_all(get_stopped_directory(server) / "data");
}

void ControlledCluster::save_data_copy(std::uint32_t server) const {
  const std::filesystem::path directory = get_stopped_directory(server);
  // A server that was killed while it started on an empty disk may have no data directory.
  std::filesystem::create_directory(directory / "data");
  replace_directory(directory / "data-copy", directory / "data");
}

void ControlledCluster::restore_data_copy(std::uint32_t server) const {
  const std::filesystem::path directory = get_stopped_directory(server);
  replace_directory(directory / "data", directory / "data-copy");
}

bool ControlledCluster::is_running(std::uint32_t server) const {
  return find_running_server(get_directory(server)).has_value();
}

ClusterStatus ControlledCluster::get_status() const { return take_value(open_cluster().get_status()); }

bool ControlledCluster::is_healthy(const std::map<std::uint32_t, ServerState>& expected_states) const {
  const ClusterStatus status = get_status();
  std::uint32_t led_shard_count = 0;
  for (const ServerReport& report : status.servers) {
    const auto expected = expected_states.find(report.id);
    if (report.state != (expected == expected_states.end() ? ServerState::up : expected->second))
      return false;
    if (report.state == ServerState::drained && report.build_version.empty()) return false;
    led_shard_count += report.led_shard_count;
  }
  return led_shard_count == status.shard_count && !status.is_membership_changing;
}

pid_t ControlledCluster::get_server_pid(std::uint32_t server) const {
  return find_server(get_directory(server)).get_pid();
}

std::string ControlledCluster::read_server_log(std::uint32_t server) const {
  return take_value(read_file(get_server_log_path(get_directory(server))));
}

Cluster ControlledCluster::open_cluster() const {
  return take_value(Cluster::open(get_client_config_path(options_.directory)));
}

Client ControlledCluster::open_session(std::optional<std::uint32_t> session_server) const {
  return take_value(open_cluster().open_session({.session_server = session_server}));
}

std::filesystem::path ControlledCluster::get_directory(std::uint32_t server) const {
  return get_server_directory(options_.directory, server);
}

std::filesystem::path ControlledCluster::get_stopped_directory(std::uint32_t server) const {
  if (is_running(server)) throw std::runtime_error(fmt::format("server {} must not be running", server));
  return get_directory(server);
}

}  // namespace fieldlock
