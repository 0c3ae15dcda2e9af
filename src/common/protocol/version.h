#pragma once

// docs/design/versions.md describes the negotiation, and the rules for changing these numbers.

#include <algorithm>
#include <cstdint>
#include <expected>
#include <string>

namespace fieldlock {

/// The latest version of this build's messages, rows and behaviour.
inline constexpr std::uint32_t protocol_version = 5;
/// Earlier versions negotiate nothing.
inline constexpr std::uint32_t first_negotiated_version = 5;
/// The servers of this build can run a cluster in this version, and its clients start a connection in it.
inline constexpr std::uint32_t previous_protocol_version =
    std::max(first_negotiated_version, protocol_version - 1);
/// The servers of this build serve clients whose latest version is at least this.
inline constexpr std::uint32_t oldest_client_version =
    std::max(first_negotiated_version, protocol_version - 2);

/// The versions in which a cluster runs. They never decrease.
struct ClusterVersions {
  /// Servers send it to each other, and a build without it does not start. It is raised first.
  std::uint32_t server_version = first_negotiated_version;
  /// Its rows, operations and behaviour are in use. It is raised when every server has stored
  /// `server_version`.
  std::uint32_t active_version = first_negotiated_version;
  std::uint32_t min_client_version = first_negotiated_version;
  bool operator==(const ClusterVersions&) const = default;
};

// The errors say which end must be upgraded.

/// Checks that this build can be a server of a cluster.
[[nodiscard]] std::expected<void, std::string> check_cluster_versions(const ClusterVersions& versions);
/// Checks that this build can run beside a server whose latest version is `version`.
[[nodiscard]] std::expected<void, std::string> check_peer_version(std::uint32_t version);
/// Checks the version in which a client has started a connection.
[[nodiscard]] std::expected<void, std::string> check_initial_version(const ClusterVersions& versions,
                                                                     std::uint32_t version);
/// Returns the version of a connection with a client whose latest version is `max_version`.
[[nodiscard]] std::expected<std::uint32_t, std::string> negotiate_version(const ClusterVersions& versions,
                                                                          std::uint32_t max_version);

}  // namespace fieldlock
