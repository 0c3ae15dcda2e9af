#include "cluster/support/test_cluster.h"

#include <gtest/gtest.h>

#include <csignal>
#include <iostream>
#include <stdexcept>
#include <thread>

#include "cluster/cluster_files.h"
#include "cluster/server_process.h"
#include "config/files.h"
#include "config/server_lock.h"
#include "net/listener.h"
#include "net/random_seed.h"

namespace fieldlock {
namespace {

// Below the kernel's ephemeral ports, which an outgoing connection could take while a server is down.
constexpr std::uint32_t first_test_port = 11000;
constexpr std::uint32_t port_range_count = 30;

template <class Value>
Value take_value(OrError<Value> result) {
  if (!result) throw std::runtime_error(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

template <class Value>
Value take_value(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

/// Returns a socket on the port after the range. It reserves the range until its process exits.
std::optional<Descriptor> reserve_ports(std::uint16_t base_port) {
  const auto listen_on_port = [&](std::uint32_t offset) {
    return open_listening_socket({"127.0.0.1", static_cast<std::uint16_t>(base_port + offset)});
  };
  auto reservation = listen_on_port(ClusterSandbox::port_count);
  if (!reservation) return std::nullopt;
  for (std::uint32_t offset = 0; offset < ClusterSandbox::port_count; ++offset) {
    if (!listen_on_port(offset)) return std::nullopt;
  }
  return std::move(*reservation);
}

ServerProcess find_server(const std::filesystem::path& server_directory) {
  auto process = ServerProcess::find_server(server_directory);
  if (!process) throw std::runtime_error(server_directory.string() + " has no running server");
  return std::move(*process);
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

ClusterSandbox::ClusterSandbox() {
  const auto try_random_range = [this] {
    base_port_ = first_test_port + (read_random_seed() % port_range_count * (port_count + 1));
    port_reservation_ = reserve_ports(base_port_).value_or(Descriptor{});
    return port_reservation_.is_open();
  };
  if (!wait_until(try_random_range, 300s)) throw std::runtime_error("no port range is free");
}

ClusterSandbox::~ClusterSandbox() {
  if (!list_server_directories(get_cluster_directory()).empty()) {
    const auto stopped = stop_cluster(get_cluster_directory());
    EXPECT_TRUE(stopped) << stopped.error();
  }
  // A sanitizer or a broken invariant can end one server without failing any request.
  for (const auto& directory : list_server_directories(get_cluster_directory())) {
    const std::string log = read_file(get_server_log_path(directory)).value_or("");
    EXPECT_FALSE(log.contains("Sanitizer") || log.contains("runtime error:") ||
                 log.contains("invariant violated"));
    constexpr std::size_t max_shown_bytes = 8000;
    if (::testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
      std::cerr << "--- " << get_server_log_path(directory).string() << '\n'
                << log.substr(log.size() - std::min(log.size(), max_shown_bytes));
    }
  }
}

std::filesystem::path ClusterSandbox::get_client_config_path() const {
  return fieldlock::get_client_config_path(get_cluster_directory());
}

std::filesystem::path ClusterSandbox::get_server_directory(std::uint32_t server) const {
  return fieldlock::get_server_directory(get_cluster_directory(), server);
}

TestCluster::TestCluster(const TestClusterOptions& options)
    : start_options_{.directory = get_cluster_directory(),
                     .server_count = options.server_count,
                     .settings = {.base_port = get_base_port(),
                                  .lease_ms = options.lease_ms,
                                  .failure_tolerance = options.failure_tolerance},
                     .server_executable = get_executable_path("fieldlockd"),
                     .timeout = 120s} {
  start_all_servers();
}

void TestCluster::kill_server(std::uint32_t server) const {
  const ServerProcess process = find_server(get_server_directory(server));
  take_value(process.send_signal(SIGKILL));
  if (!process.wait_for_exit(60s)) throw std::runtime_error("a server has not exited after SIGKILL");
}

void TestCluster::pause_server(std::uint32_t server) const {
  take_value(find_server(get_server_directory(server)).send_signal(SIGSTOP));
}

void TestCluster::resume_server(std::uint32_t server) const {
  take_value(find_server(get_server_directory(server)).send_signal(SIGCONT));
}

void TestCluster::restart_server(std::uint32_t server) const {
  const std::filesystem::path directory = get_server_directory(server);
  const auto process = take_value(ServerProcess::launch_server(start_options_.server_executable, directory));
  const auto has_started = [&] { return find_running_server(directory) == process.get_pid(); };
  if (!wait_until([&] { return has_started() || process.wait_for_exit(0s); }) || !has_started()) {
    throw std::runtime_error("a server did not start: " + process.read_last_log_line());
  }
}

void TestCluster::wipe_server(std::uint32_t server) const {
  if (find_running_server(get_server_directory(server)))
    throw std::runtime_error("cannot wipe a running server");
  std::filesystem::remove_all(get_server_directory(server) / "data");
}

void TestCluster::start_all_servers() const {
  take_value(start_cluster(start_options_));
  const Cluster cluster = open_cluster();
  const auto are_all_servers_up = [&] {
    return std::ranges::all_of(take_value(cluster.get_status()).servers,
                               [](const ServerReport& report) { return report.state == ServerState::up; });
  };
  if (!wait_until(are_all_servers_up)) throw std::runtime_error("a server is not up");
}

pid_t TestCluster::get_server_pid(std::uint32_t server) const {
  return find_server(get_server_directory(server)).get_pid();
}

std::string TestCluster::read_server_log(std::uint32_t server) const {
  return take_value(read_file(get_server_log_path(get_server_directory(server))));
}

CommandResult TestCluster::run_cli(std::vector<std::string> arguments, std::string_view input) const {
  return run_executable("fieldlock", std::move(arguments), input,
                        {"FIELDLOCK_CONFIG=" + get_client_config_path().string()});
}

Cluster TestCluster::open_cluster() const { return take_value(Cluster::open(get_client_config_path())); }

Client TestCluster::open_session(std::optional<std::uint32_t> session_server) const {
  return take_value(open_cluster().open_session({.session_server = session_server}));
}

}  // namespace fieldlock
