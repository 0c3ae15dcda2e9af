#pragma once

// The functions behind `fieldlock cluster init`, `start` and `stop`. An error is a message for people.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/net/or_error.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/store_location.h"

namespace fieldlock {

inline constexpr std::uint32_t default_server_count = 16;
inline constexpr std::uint32_t default_base_port = 7400;
inline constexpr std::uint32_t default_lease_ms = 1500;

/// An absent value selects the default for a new cluster. An existing cluster keeps its stored settings.
struct ClusterSettings {
  std::optional<std::uint32_t> base_port;
  std::optional<std::uint32_t> lease_ms;
  std::optional<std::uint32_t> failure_tolerance;  ///< Default: (server count - 1) / 2.
  std::optional<std::uint32_t> shard_count;        ///< Default: 4 for each server, at least 32.
  std::vector<std::string> racks;                  ///< One for each server, or none.
  std::optional<std::uint64_t> name_hash_seed;     ///< Default: random.
  std::optional<StoreConfig> store;
};

struct StartOptions {
  std::filesystem::path directory;
  std::optional<std::uint32_t> server_count;
  ClusterSettings settings;
  std::filesystem::path server_executable;  ///< Default: fieldlockd beside the running executable.
  std::chrono::seconds timeout{300};
};

struct StartReport {
  std::filesystem::path client_config_path;
  std::uint32_t server_count = 0;
  std::uint32_t started_server_count = 0;  ///< The others were already running.
  std::vector<std::string> warnings;       ///< For standard error: options that differ from stored settings.
};

/// Writes client.toml, authority.toml, and server-ID/server.toml for each of `hosts`. Fails if `directory`
/// holds a cluster. Returns the map of the new one.
[[nodiscard]] OrError<ClusterMap> init_cluster(const std::filesystem::path& directory,
                                               const std::vector<std::string>& hosts,
                                               const ClusterSettings& settings);

/// Creates a loopback cluster unless options.directory holds one, starts the servers that are not running,
/// and waits until those are up and every shard serves: the first time, from its preferred leader. If one of
/// them exits, it stops the others that it started.
[[nodiscard]] OrError<StartReport> start_cluster(const StartOptions& options);

/// Ends the running servers of `directory`, and waits for their exit. Returns how many were running.
[[nodiscard]] OrError<std::uint32_t> stop_cluster(const std::filesystem::path& directory);

}  // namespace fieldlock
