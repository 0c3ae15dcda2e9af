#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/cluster/local_cluster.h"
#include "common/config/authority_config.h"
#include "common/config/client_config.h"
#include "common/config/server_config.h"
#include "common/net/certificate_authority.h"
#include "common/net/descriptor.h"

namespace fieldlock {

[[nodiscard]] std::filesystem::path get_client_config_path(const std::filesystem::path& cluster_directory);
[[nodiscard]] std::filesystem::path get_authority_config_path(const std::filesystem::path& cluster_directory);
[[nodiscard]] std::filesystem::path get_server_directory(const std::filesystem::path& cluster_directory,
                                                         std::uint32_t server);
[[nodiscard]] std::filesystem::path get_server_config_path(const std::filesystem::path& server_directory);
[[nodiscard]] std::filesystem::path get_server_log_path(const std::filesystem::path& server_directory);

/// Returns the existing `server-*` subdirectories.
[[nodiscard]] std::vector<std::filesystem::path> list_server_directories(
    const std::filesystem::path& cluster_directory);

struct ClusterConfigs {
  ClientConfig client;
  std::vector<ServerConfig> servers;  ///< Without those that have left.
  ClusterMap current_map;             ///< With the latest membership that a command has seen.
  AuthorityConfig authority;          ///< Set only by create_cluster_configs.
};

/// Returns the client addresses of servers on `hosts`, whose ids start at `first_id`.
[[nodiscard]] OrError<std::vector<Address>> assign_client_addresses(const std::vector<std::string>& hosts,
                                                                    std::uint32_t base_port,
                                                                    std::size_t first_id);
[[nodiscard]] Address get_peer_address(Address client_address);
/// Checks that `racks` is empty or names the rack of each of `server_count` servers.
[[nodiscard]] OrError<> validate_racks(const std::vector<std::string>& racks, std::size_t server_count);

[[nodiscard]] OrError<std::unique_ptr<CertificateAuthority>> load_cluster_authority(
    const std::filesystem::path& cluster_directory);

/// Waits until no other command holds `cluster_directory`. Closing the result releases it.
[[nodiscard]] OrError<Descriptor> lock_cluster_directory(const std::filesystem::path& cluster_directory);

/// Waits until no other command is committing a change of membership. It precedes lock_cluster_directory.
[[nodiscard]] OrError<Descriptor> lock_membership_changes(const std::filesystem::path& cluster_directory);

/// Returns the configuration of a new cluster, with new credentials.
[[nodiscard]] OrError<ClusterConfigs> create_cluster_configs(const std::vector<std::string>& hosts,
                                                             const ClusterSettings& settings);

/// Fails, changing nothing, if `cluster_directory` holds any part of a cluster.
[[nodiscard]] OrError<> write_cluster_configs(const std::filesystem::path& cluster_directory,
                                              const ClusterConfigs& configs);

[[nodiscard]] OrError<ClusterConfigs> read_cluster_configs(const std::filesystem::path& cluster_directory);
/// Also checks that every server has an address of this machine.
[[nodiscard]] OrError<ClusterConfigs> read_local_cluster(const std::filesystem::path& directory);

/// If `membership` is newer than that of `configs`, records it and writes the files of the servers that it
/// adds. Those get the running cluster's `lease_duration`, which may have been changed only on the hosts.
[[nodiscard]] OrError<> update_cluster_files(const std::filesystem::path& cluster_directory,
                                             const ClusterConfigs& configs, const Membership& membership,
                                             Duration lease_duration);

}  // namespace fieldlock
