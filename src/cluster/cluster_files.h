#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/local_cluster.h"
#include "config/client_config.h"
#include "config/server_config.h"

namespace fieldlock {

[[nodiscard]] std::filesystem::path get_client_config_path(const std::filesystem::path& cluster_directory);
[[nodiscard]] std::filesystem::path get_server_directory(const std::filesystem::path& cluster_directory,
                                                         std::uint32_t server);
[[nodiscard]] std::filesystem::path get_server_config_path(const std::filesystem::path& server_directory);
[[nodiscard]] std::filesystem::path get_server_log_path(const std::filesystem::path& server_directory);

/// Returns the existing `server-*` subdirectories.
[[nodiscard]] std::vector<std::filesystem::path> list_server_directories(
    const std::filesystem::path& cluster_directory);

struct ClusterConfigs {
  ClientConfig client;
  std::vector<ServerConfig> servers;
};

/// Returns the configuration of a new cluster, with new credentials.
[[nodiscard]] OrError<ClusterConfigs> create_cluster_configs(const std::vector<std::string>& hosts,
                                                             const ClusterSettings& settings);

/// Fails, changing nothing, if `cluster_directory` holds any part of a cluster.
[[nodiscard]] OrError<> write_cluster_configs(const std::filesystem::path& cluster_directory,
                                              const ClusterConfigs& configs);

[[nodiscard]] OrError<ClusterConfigs> read_cluster_configs(const std::filesystem::path& cluster_directory);

}  // namespace fieldlock
