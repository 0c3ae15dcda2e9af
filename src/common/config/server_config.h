#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/net/address.h"
#include "common/net/or_error.h"
#include "common/net/tls_context.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/store_location.h"

namespace fieldlock {

inline constexpr std::uint32_t min_lease_ms = 100;
inline constexpr std::uint32_t max_lease_ms = 60'000;

/// The contents of server.toml.
struct ServerConfig {
  ServerId server{};
  std::filesystem::path data_directory = "data";  ///< Relative to the directory of server.toml.
  Address client_listen_address;
  Address peer_listen_address;
  std::optional<Address> metrics_listen_address;
  std::uint32_t slow_operation_ms = 500;
  std::uint32_t content_retention_ms = 45'000;
  std::uint32_t cache_mib = 256;
  std::uint32_t row_cache_mib = 128;
  std::uint32_t checkpoint_mib = 48;
  std::uint32_t retained_log_percent = 25;
  /// Without a value, the count follows the host's cores.
  std::optional<std::uint32_t> session_loop_count;
  std::optional<std::uint32_t> shard_loop_count;
  std::vector<unsigned> loop_cpus;    ///< Ascending. If there are any, they are reserved for the event loops.
  bool uses_realtime_threads = true;  ///< See base/thread_placement.h.
  /// See net/local_socket.h. It shortens calls on a busy local cluster by a third, but bypasses packet
  /// filters and traffic control, so only a new local cluster has it on. See journal/local-sockets.md.
  bool uses_unix_sockets = false;
  std::uint32_t slow_server_ms = 25;  ///< See HealthOptions::slow_round_trip.
  std::string cluster_id;             ///< Random, chosen when the cluster is created.
  ClusterMap cluster_map;  ///< As the cluster was created; read_current_map adds the later changes.
  std::vector<Address> peer_addresses;  ///< Indexed by ServerId, at least up to `server`.
  std::optional<StoreConfig> store;
  TlsCredentials credentials;
  bool operator==(const ServerConfig&) const = default;
};

/// The error names the file and the key.
[[nodiscard]] OrError<ServerConfig> read_server_config(const std::filesystem::path& path);

/// Replaces `path` atomically with a file of mode 0600.
[[nodiscard]] OrError<> write_server_config(const std::filesystem::path& path, const ServerConfig& config);

/// Returns the cluster settings on which stored data depends. Data directories store this text.
[[nodiscard]] std::string describe_cluster(const ServerConfig& config);

/// Checks the ranges of the settings and their consistency.
[[nodiscard]] OrError<> validate_cluster_map(const ClusterMap& cluster_map);

}  // namespace fieldlock
