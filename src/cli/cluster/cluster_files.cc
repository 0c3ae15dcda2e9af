#include "cli/cluster/cluster_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <limits>
#include <map>

#include "cli/cluster/certificates.h"
#include "cli/cluster/store_check.h"
#include "common/config/files.h"
#include "common/config/first_start_marker.h"
#include "common/config/membership_file.h"
#include "common/net/listener.h"
#include "common/net/local_socket.h"
#include "common/net/random_seed.h"

namespace fieldlock {
namespace {

constexpr std::uint32_t shard_count_per_server = 4;
constexpr std::uint32_t port_count_per_server = 3;  // Clients, peers and metrics.
/// The shard count never changes, and a cluster can grow to one leading server for each shard.
constexpr std::uint32_t min_default_shard_count = 32;
constexpr std::string_view server_directory_prefix = "server-";

/// On its own machine a host name often resolves to a loopback address, which no other machine can reach.
Address get_listen_address(const Address& address) {
  if (address.host == "localhost" || convert_numeric_address(address)) return address;
  return {"0.0.0.0", address.port};
}

ClusterMap create_cluster_map(std::uint32_t server_count, const ClusterSettings& settings) {
  ClusterMap map{
      .server_count = server_count,
      .shard_count = settings.shard_count.value_or(
          std::max(min_default_shard_count, server_count * shard_count_per_server)),
      .failure_tolerance = settings.failure_tolerance.value_or(get_max_failure_tolerance(server_count)),
      .lease_duration = settings.lease_ms.value_or(default_lease_ms) * 1ms,
      .name_hash_seed = settings.name_hash_seed.value_or(read_random_seed())};
  if (!settings.racks.empty())
    map.set_membership(make_initial_membership(settings.racks, map.failure_tolerance));
  map.membership.versions.value = {.server_version = protocol_version, .active_version = protocol_version};
  return map;
}

/// Completes `config`, which has its id and the peer addresses.
void assign_identity(ServerConfig& config, const Address& client_address,
                     const CertificateAuthority& authority) {
  config.client_listen_address = get_listen_address(client_address);
  config.peer_listen_address = get_listen_address(config.peer_addresses[std::to_underlying(config.server)]);
  config.metrics_listen_address = Address{"127.0.0.1", static_cast<std::uint16_t>(client_address.port + 2)};
  config.credentials = authority.issue_server_credentials(config.server);
}

OrError<> write_server_directory(const std::filesystem::path& cluster_directory, const ServerConfig& config) {
  const auto directory = get_server_directory(cluster_directory, std::to_underlying(config.server));
  if (auto created = create_directory_tree(directory); !created) return created;
  if (auto serial = record_certificate(cluster_directory, config.credentials.certificate); !serial)
    return std::unexpected(serial.error());
  // The repetition of an interrupted command may find a server that has already run.
  if (!is_present(get_server_config_path(directory))) {
    if (auto written = write_first_start_marker(directory); !written) return written;
  }
  return write_server_config(get_server_config_path(directory), config);
}

OrError<> write_added_server(const std::filesystem::path& cluster_directory, ServerConfig config,
                             const Address& client_address, const Membership& membership) {
  const auto directory = get_server_directory(cluster_directory, std::to_underlying(config.server));
  const auto authority = load_cluster_authority(cluster_directory);
  if (!authority) return std::unexpected(authority.error());
  assign_identity(config, client_address, **authority);
  if (auto written = write_server_directory(cluster_directory, config); !written) return written;
  // A server that already runs from the directory may have a newer membership.
  if (is_present(get_membership_path(directory))) return {};
  return write_membership_file(directory, config, membership);
}

OrError<Descriptor> lock_path(const std::filesystem::path& path) {
  Descriptor lock{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!lock.is_open()) return make_file_failure("read", path);
  if (flock(lock.get(), LOCK_EX) != 0) return make_file_failure("lock", path);
  return lock;
}

}  // namespace

std::filesystem::path get_client_config_path(const std::filesystem::path& cluster_directory) {
  return cluster_directory / "client.toml";
}

std::filesystem::path get_authority_config_path(const std::filesystem::path& cluster_directory) {
  return cluster_directory / "authority.toml";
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

OrError<std::vector<Address>> assign_client_addresses(const std::vector<std::string>& hosts,
                                                      std::uint32_t base_port, std::size_t first_id) {
  const std::size_t max_base_port =
      std::numeric_limits<std::uint16_t>::max() + 1 - (port_count_per_server * (first_id + hosts.size()));
  if (base_port < 1 || base_port > max_base_port) {
    return make_failure("the base port is {}; for {} servers it must be from 1 to {}", base_port,
                        first_id + hosts.size(), max_base_port);
  }
  std::vector<Address> addresses;
  for (const std::string& host : hosts) {
    const Address address{host, static_cast<std::uint16_t>(
                                    base_port + (port_count_per_server * (first_id + addresses.size())))};
    if (parse_address(format_address(address)) != address) {
      return make_failure("host {:?} is not a host name or an IP address", host);
    }
    addresses.push_back(address);
  }
  return addresses;
}

Address get_peer_address(Address client_address) {
  ++client_address.port;
  return client_address;
}

OrError<> validate_racks(const std::vector<std::string>& racks, std::size_t server_count) {
  if (racks.empty() || (racks.size() == server_count && std::ranges::count(racks, "") == 0)) return {};
  return make_failure("--racks must have one name for each of the {} servers", server_count);
}

OrError<std::unique_ptr<CertificateAuthority>> load_cluster_authority(
    const std::filesystem::path& cluster_directory) {
  const std::filesystem::path path = get_authority_config_path(cluster_directory);
  const auto config = read_authority_config(path);
  if (!config) return std::unexpected(config.error());
  auto authority = CertificateAuthority::load_authority(config->credentials);
  if (!authority) return make_failure("{}: {}", path.string(), authority.error());
  return authority;
}

OrError<Descriptor> lock_cluster_directory(const std::filesystem::path& cluster_directory) {
  return lock_path(cluster_directory);
}

OrError<Descriptor> lock_membership_changes(const std::filesystem::path& cluster_directory) {
  // Every change needs this file, and no command replaces it.
  return lock_path(get_authority_config_path(cluster_directory));
}

OrError<ClusterConfigs> create_cluster_configs(const std::vector<std::string>& hosts,
                                               const ClusterSettings& settings) {
  if (auto valid = validate_racks(settings.racks, hosts.size()); !valid)
    return std::unexpected(valid.error());
  ServerConfig config{.cluster_id = fmt::format("{:016x}", read_random_seed()),
                      .cluster_map = create_cluster_map(static_cast<std::uint32_t>(hosts.size()), settings)};
  config.store = settings.store;
  if (auto valid = validate_cluster_map(config.cluster_map); !valid) return std::unexpected(valid.error());
  const std::uint32_t base_port = settings.base_port.value_or(default_base_port);
  const auto client_addresses = assign_client_addresses(hosts, base_port, 0);
  if (!client_addresses) return std::unexpected(client_addresses.error());
  for (const Address& address : *client_addresses) config.peer_addresses.push_back(get_peer_address(address));

  const CertificateAuthority authority{"fieldlock cluster " + config.cluster_id};
  ClusterConfigs configs{
      .client = {*client_addresses, authority.issue_admin_credentials()},
      .current_map = config.cluster_map,
      .authority = {base_port, settings.failure_tolerance, authority.get_own_credentials()}};
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    config.server = static_cast<ServerId>(index);
    // A server with a host of its own gains nothing, and would delay the threads that carry its packets. See
    // journal/link-batching.md.
    config.uses_realtime_threads = std::ranges::count(hosts, hosts[index]) > 1;
    config.uses_unix_sockets = is_loopback_host(hosts[index]);
    assign_identity(config, (*client_addresses)[index], authority);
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
  if (const std::optional<StoreConfig>& store = configs.servers.front().store) {
    if (auto prepared = prepare_store(*store); !prepared) return prepared;
  }
  for (const ServerConfig& config : configs.servers) {
    if (auto written = write_server_directory(cluster_directory, config); !written) return written;
  }
  if (auto written = write_authority_config(get_authority_config_path(cluster_directory), configs.authority);
      !written)
    return written;
  if (auto serial = record_certificate(cluster_directory, configs.client.credentials.certificate); !serial)
    return std::unexpected(serial.error());
  return write_client_config(get_client_config_path(cluster_directory), configs.client);
}

OrError<ClusterConfigs> read_cluster_configs(const std::filesystem::path& cluster_directory) {
  auto client = read_client_config(get_client_config_path(cluster_directory));
  if (!client) return std::unexpected(client.error());
  ClusterConfigs configs{.client = std::move(*client)};
  std::map<ServerId, std::string> errors;
  for (std::uint32_t server = 0; server < configs.client.servers.size(); ++server) {
    auto config = read_server_config(get_server_config_path(get_server_directory(cluster_directory, server)));
    if (config) {
      configs.servers.push_back(std::move(*config));
    } else {
      errors.emplace(static_cast<ServerId>(server), config.error());
    }
  }
  if (configs.servers.empty()) return std::unexpected(errors.begin()->second);
  auto map = read_current_map(cluster_directory, configs.servers.front());
  if (!map) return std::unexpected(map.error());
  configs.current_map = std::move(*map);
  const Membership& membership = configs.current_map.membership;
  // The directory of a server that has left may have been deleted.
  for (const auto& [server, error] : errors) {
    if (!membership.has_left(server)) return std::unexpected(error);
  }
  std::erase_if(configs.servers,
                [&](const ServerConfig& config) { return membership.has_left(config.server); });
  if (configs.servers.empty()) return make_failure("client.toml lists only removed servers");
  return configs;
}

OrError<ClusterConfigs> read_local_cluster(const std::filesystem::path& directory) {
  auto configs = read_cluster_configs(directory);
  if (!configs) return configs;
  for (const ServerConfig& config : configs->servers) {
    const Address& address = configs->client.servers[std::to_underlying(config.server)];
    if (const auto socket = open_listening_socket({.host = address.host}); !socket) {
      return make_failure("{} is not an address of this machine; run fieldlockd on each host", address.host);
    }
  }
  return configs;
}

// client.toml follows the files of the servers that it lists, so a repetition completes an interrupted call.
OrError<> update_cluster_files(const std::filesystem::path& cluster_directory, const ClusterConfigs& configs,
                               const Membership& membership, Duration lease_duration) {
  if (membership.version <= configs.current_map.membership.version) return {};
  ClientConfig client = configs.client;
  ServerConfig config = configs.servers.back();
  config.data_directory = ServerConfig{}.data_directory;
  config.cluster_map.lease_duration = lease_duration;
  while (config.peer_addresses.size() < membership.servers.size()) {
    const auto address = parse_address(membership.servers[config.peer_addresses.size()].peer_address);
    if (!address) return std::unexpected(address.error());
    config.peer_addresses.push_back(*address);
  }
  while (client.servers.size() < membership.servers.size()) {
    const auto address = parse_address(membership.servers[client.servers.size()].client_address);
    if (!address) return std::unexpected(address.error());
    config.server = static_cast<ServerId>(client.servers.size());
    if (auto written = write_added_server(cluster_directory, config, *address, membership); !written)
      return written;
    client.servers.push_back(*address);
  }
  // The servers that hold shards have run, so a copy of their directories must not pass for a new server.
  for (const ServerId server : membership.placement.servers) {
    const auto directory = get_server_directory(cluster_directory, std::to_underlying(server));
    if (auto deleted = delete_first_start_marker(directory); !deleted) return deleted;
  }
  if (client != configs.client) {
    if (auto written = write_client_config(get_client_config_path(cluster_directory), client); !written)
      return written;
  }
  return write_membership_file(cluster_directory, config, membership);
}

OrError<ClusterMap> init_cluster(const std::filesystem::path& directory,
                                 const std::vector<std::string>& hosts, const ClusterSettings& settings) {
  if (directory.empty()) return make_failure("the cluster directory must not be an empty path");
  const auto configs = create_cluster_configs(hosts, settings);
  if (!configs) return std::unexpected(configs.error());
  if (auto written = write_cluster_configs(directory, *configs); !written)
    return std::unexpected(written.error());
  return configs->servers.front().cluster_map;
}

}  // namespace fieldlock
