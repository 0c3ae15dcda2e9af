#include "cluster/cluster_files.h"

#include <limits>

#include "config/files.h"
#include "net/certificate_authority.h"
#include "net/random_seed.h"

namespace fieldlock {
namespace {

constexpr std::uint32_t shard_count_per_server = 4;
constexpr std::uint32_t port_count_per_server = 2;
constexpr std::string_view server_directory_prefix = "server-";

/// On its own machine a host name often resolves to a loopback address, which no other machine can reach.
Address get_listen_address(const Address& address) {
  if (address.host == "localhost" || convert_numeric_address(address)) return address;
  return {"0.0.0.0", address.port};
}

OrError<std::vector<Address>> assign_client_addresses(const std::vector<std::string>& hosts,
                                                      std::uint32_t base_port) {
  const std::size_t max_base_port =
      std::numeric_limits<std::uint16_t>::max() + 1 - (port_count_per_server * hosts.size());
  if (base_port < 1 || base_port > max_base_port) {
    return make_failure("the base port is {}; for {} servers it must be from 1 to {}", base_port,
                        hosts.size(), max_base_port);
  }
  std::vector<Address> addresses;
  for (const std::string& host : hosts) {
    const Address address{host,
                          static_cast<std::uint16_t>(base_port + (port_count_per_server * addresses.size()))};
    if (parse_address(format_address(address)) != address) {
      return make_failure("host {:?} is not a host name or an IP address", host);
    }
    addresses.push_back(address);
  }
  return addresses;
}

ClusterMap create_cluster_map(std::uint32_t server_count, const ClusterSettings& settings) {
  return {.server_count = server_count,
          .shard_count = server_count * shard_count_per_server,
          .failure_tolerance = settings.failure_tolerance.value_or(get_max_failure_tolerance(server_count)),
          .lease_duration = settings.lease_ms.value_or(default_lease_ms) * 1ms,
          .name_hash_seed = read_random_seed()};
}

}  // namespace

std::filesystem::path get_client_config_path(const std::filesystem::path& cluster_directory) {
  return cluster_directory / "client.toml";
}

std::filesystem::path get_server_directory(const std::filesystem::path& cluster_directory,
                                           std::uint32_t server) {
  return cluster_directory / fmt::format("{}{}", server_directory_prefix, server);
}

std::filesystem::path get_server_config_path(const std::filesystem::path& server_directory) {
  return server_directory / "server.toml";
}

std::filesystem::path get_server_log_path(const std::filesystem::path& server_directory) {
  return server_directory / "server.log";
}

std::vector<std::filesystem::path> list_server_directories(const std::filesystem::path& cluster_directory) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator{cluster_directory, error}) {
    if (entry.path().filename().string().starts_with(server_directory_prefix) && entry.is_directory(error)) {
      directories.push_back(entry.path());
    }
  }
  return directories;
}

OrError<ClusterConfigs> create_cluster_configs(const std::vector<std::string>& hosts,
                                               const ClusterSettings& settings) {
  ServerConfig config{.cluster_id = fmt::format("{:016x}", read_random_seed()),
                      .cluster_map = create_cluster_map(static_cast<std::uint32_t>(hosts.size()), settings)};
  if (auto valid = validate_cluster_map(config.cluster_map); !valid) return std::unexpected(valid.error());
  const auto client_addresses =
      assign_client_addresses(hosts, settings.base_port.value_or(default_base_port));
  if (!client_addresses) return std::unexpected(client_addresses.error());
  config.peer_addresses = *client_addresses;
  for (Address& address : config.peer_addresses) ++address.port;

  const CertificateAuthority authority{"fieldlock cluster " + config.cluster_id};
  ClusterConfigs configs{.client = {*client_addresses, authority.issue_admin_credentials()}};
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    config.server = static_cast<ServerId>(index);
    config.client_listen_address = get_listen_address((*client_addresses)[index]);
    config.peer_listen_address = get_listen_address(config.peer_addresses[index]);
    config.credentials = authority.issue_server_credentials(config.server);
    configs.servers.push_back(config);
  }
  return configs;
}

OrError<> write_cluster_configs(const std::filesystem::path& cluster_directory,
                                const ClusterConfigs& configs) {
  if (is_present(get_client_config_path(cluster_directory))) {
    return make_failure("{} already holds a cluster", cluster_directory.string());
  }
  if (!list_server_directories(cluster_directory).empty()) {
    return make_failure("{} holds server directories but no client.toml; restore it or use another directory",
                        cluster_directory.string());
  }
  for (const ServerConfig& config : configs.servers) {
    const auto directory = get_server_directory(cluster_directory, std::to_underlying(config.server));
    if (auto created = create_directory_tree(directory); !created) return created;
    if (auto written = write_server_config(get_server_config_path(directory), config); !written)
      return written;
  }
  return write_client_config(get_client_config_path(cluster_directory), configs.client);
}

OrError<ClusterConfigs> read_cluster_configs(const std::filesystem::path& cluster_directory) {
  auto client = read_client_config(get_client_config_path(cluster_directory));
  if (!client) return std::unexpected(client.error());
  ClusterConfigs configs{.client = std::move(*client)};
  for (std::uint32_t server = 0; server < configs.client.servers.size(); ++server) {
    auto config = read_server_config(get_server_config_path(get_server_directory(cluster_directory, server)));
    if (!config) return std::unexpected(config.error());
    configs.servers.push_back(std::move(*config));
  }
  return configs;
}

OrError<> init_cluster(const std::filesystem::path& directory, const std::vector<std::string>& hosts,
                       const ClusterSettings& settings) {
  if (directory.empty()) return make_failure("the cluster directory must not be an empty path");
  const auto configs = create_cluster_configs(hosts, settings);
  if (!configs) return std::unexpected(configs.error());
  return write_cluster_configs(directory, *configs);
}

}  // namespace fieldlock
