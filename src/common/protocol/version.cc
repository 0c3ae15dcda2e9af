#include "common/protocol/version.h"

#include <fmt/format.h>

namespace fieldlock {
namespace {

std::unexpected<std::string> make_range_error(std::uint32_t version, std::uint32_t min_version,
                                              std::uint32_t max_version) {
  return std::unexpected(
      fmt::format("protocol version {} is outside this server's range, {} to {}; upgrade the {}", version,
                  min_version, max_version, version < min_version ? "other end" : "server"));
}

std::uint32_t get_min_client_version(const ClusterVersions& versions) {
  return std::max(versions.min_client_version, oldest_client_version);
}

}  // namespace

std::expected<void, std::string> check_cluster_versions(const ClusterVersions& versions) {
  if (versions.server_version > protocol_version) {
    return std::unexpected(fmt::format(
        "the cluster is finalized to protocol version {}, and this build has {}; upgrade the server",
        versions.server_version, protocol_version));
  }
  if (versions.active_version < previous_protocol_version) {
    return std::unexpected(
        fmt::format("the cluster runs protocol version {}, and this build needs {}; upgrade to that release "
                    "first, and run "
                    "`fieldlock cluster finalize`",
                    versions.active_version, previous_protocol_version));
  }
  return {};
}

std::expected<void, std::string> check_peer_version(std::uint32_t version) {
  if (version >= previous_protocol_version && version <= protocol_version + 1) return {};
  return make_range_error(version, previous_protocol_version, protocol_version + 1);
}

std::expected<void, std::string> check_initial_version(const ClusterVersions& versions,
                                                       std::uint32_t version) {
  if (version > versions.active_version && version <= protocol_version) {
    return std::unexpected(
        fmt::format("the client needs protocol version {}, and the cluster runs {}; run "
                    "`fieldlock cluster finalize`",
                    version, versions.active_version));
  }
  // A client starts in the version before its latest.
  if (version <= versions.active_version &&
      version >= std::max(first_negotiated_version, oldest_client_version - 1))
    return {};
  return make_range_error(version, get_min_client_version(versions), versions.active_version);
}

std::expected<std::uint32_t, std::string> negotiate_version(const ClusterVersions& versions,
                                                            std::uint32_t max_version) {
  if (max_version < get_min_client_version(versions))
    return make_range_error(max_version, get_min_client_version(versions), versions.active_version);
  return std::min(max_version, versions.active_version);
}

}  // namespace fieldlock
