#include "cluster/support/test_cluster.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <iostream>
#include <stdexcept>

#include "cli/cluster/certificates.h"
#include "cli/cluster/cluster_files.h"
#include "cluster/support/take_value.h"
#include "common/config/files.h"
#include "common/net/listener.h"
#include "common/net/random_seed.h"
#include "contents/markers/markers.h"
#include "contents/store/backends/store_backend.h"

namespace fieldlock {
namespace {

// Below the kernel's ephemeral ports, which an outgoing connection could take while a server is down.
constexpr std::uint32_t first_test_port = 11000;
constexpr std::uint32_t port_range_count = 30;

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

}  // namespace

ClusterSandbox::ClusterSandbox(const Initializer& initialize) {
  // The scheduler divides CPU time among sessions (autogroups), and each server has its own. Without this
  // call, the clients and mounts of all concurrent tests would together get the share of one server.
  setsid();
  const auto try_random_range = [this] {
    base_port_ = first_test_port + (read_random_seed() % port_range_count * (port_count + 1));
    port_reservation_ = reserve_ports(base_port_).value_or(Descriptor{});
    return port_reservation_.is_open();
  };
  if (!wait_until(try_random_range, 300s)) throw std::runtime_error("no port range is free");
  if (initialize) initialize(*this);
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

TestStore read_test_store_variable() {
  const char* value = std::getenv("FIELDLOCK_TEST_STORE");  // NOLINT(concurrency-mt-unsafe)
  const std::string name = value == nullptr ? "" : value;
  if (name.empty() || name == "directory") return TestStore::directory;
  if (name == "s3") return TestStore::s3;
  throw std::runtime_error(fmt::format("FIELDLOCK_TEST_STORE is {:?}; expected directory or s3", name));
}

SandboxStore::SandboxStore(const ClusterSandbox& sandbox, TestStore kind) {
  if (kind == TestStore::s3) config_ = s3_server_.emplace(sandbox.get_store_port()).get_config();
  if (kind == TestStore::directory)
    config_ = StoreConfig{.location = {.directory = sandbox.get_temporary_directory() / "store"}};
}

std::vector<ListedObject> SandboxStore::list_store_objects() const {
  const auto backend = open_store_backend(config_.value());
  std::vector<ListedObject> objects;
  for (bool has_more = true; has_more;) {
    const auto reply =
        backend->run_request(ListRequest{.start_after = objects.empty() ? "" : objects.back().name});
    if (!reply) throw std::runtime_error(reply.error().message);
    objects.insert(objects.end(), reply->page.objects.begin(), reply->page.objects.end());
    has_more = reply->page.has_more;
  }
  std::erase_if(objects, [](const ListedObject& object) { return object.name.starts_with(marker_prefix); });
  return objects;
}

TestCluster::TestCluster(const TestClusterOptions& options, const Initializer& initialize)
    : ClusterSandbox(initialize),
      SandboxStore(*this, options.store),
      ControlledCluster({.directory = get_cluster_directory(),
                         .server_count = options.server_count,
                         .settings = {.base_port = get_base_port(),
                                      .lease_ms = options.lease_ms,
                                      .failure_tolerance = options.failure_tolerance,
                                      .shard_count = options.shard_count,
                                      .store = get_store_config()},
                         .server_executable = get_executable_path("fieldlockd"),
                         .timeout = 120s},
                        options.is_relayed, options.content_retention) {}

void TestCluster::replace_client_certificate(const Principal& principal) const {
  const std::filesystem::path path = get_temporary_directory() / "issued.toml";
  take_value(issue_client_certificate(get_cluster_directory(), principal, path));
  std::filesystem::rename(path, get_client_config_path());
}

CommandResult TestCluster::run_cli(std::vector<std::string> arguments, std::string_view input) const {
  return run_executable("fieldlock", std::move(arguments), input,
                        {"FIELDLOCK_CONFIG=" + get_client_config_path().string()});
}

}  // namespace fieldlock
