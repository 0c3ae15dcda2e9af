#pragma once

#include <array>
#include <cstdint>
#include <expected>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/principal.h"
#include "common/base/versioned.h"
#include "common/protocol/version.h"

namespace fieldlock {

inline constexpr std::uint32_t max_server_count = 1024;
inline constexpr std::size_t max_revoked_certificate_count = 65'536;

constexpr std::uint32_t get_max_failure_tolerance(std::uint32_t server_count) {
  return (server_count - 1) / 2;
}

struct ServerRecord {
  std::string rack;
  /// Both addresses are empty for the initial servers, which every configuration file lists.
  std::string client_address;
  std::string peer_address;
  bool is_removed = false;  ///< The server can never be in a target again.
  bool operator==(const ServerRecord&) const = default;
};

/// The servers that hold shards. Shard s prefers `servers[s % servers.size()]` as its leader.
struct ShardPlacement {
  std::vector<ServerId> servers;
  std::uint32_t failure_tolerance = 0;

  [[nodiscard]] bool contains(ServerId server) const;
  bool operator==(const ShardPlacement&) const = default;
};

/// A change passes through the last three phases in order, with one version for each.
enum class MembershipPhase : std::uint8_t {
  stable,    ///< The placement equals the target.
  learning,  ///< The placement votes, and the target copies its shards.
  joint,     ///< Every quorum needs a majority of both.
  retiring,  ///< The target votes, and the server leases of the other servers expire.
  last = retiring,
};

/// The part of the cluster map that changes. Each version has one value, which the membership group commits.
struct Membership {
  std::uint64_t version = 0;
  MembershipPhase phase = MembershipPhase::stable;
  std::vector<ServerRecord> servers;  ///< Indexed by ServerId. An id is never reused.
  ShardPlacement placement;
  ShardPlacement target;
  std::vector<CertificateSerial> revoked_certificates;  ///< Sorted.
  Versioned<5, ClusterVersions> versions;

  /// Returns whether every id is in range and both placements are possible.
  [[nodiscard]] bool is_valid() const;
  /// Returns whether `server` is in the placement or in the target.
  [[nodiscard]] bool is_member(ServerId server) const;
  /// Returns whether the removal of `server` is complete.
  [[nodiscard]] bool has_left(ServerId server) const;
  [[nodiscard]] bool is_revoked(CertificateSerial serial) const;
  [[nodiscard]] std::vector<std::string> get_client_addresses() const;
  bool operator==(const Membership&) const = default;
};

/// The versions of a stored Membership, the current one first. Every build must be able to read a later
/// build's ClusterVersions, so they do not follow protocol_version.
inline constexpr std::array<std::uint32_t, 2> stored_membership_versions{5, 4};

/// An operator's request. It applies to the target of `base_version`, and to no other version.
struct MembershipChange {
  std::uint64_t base_version = 0;
  /// They get the next ids, and first take the positions of the servers that leave.
  std::vector<ServerRecord> added_servers;
  std::vector<ServerId> resumed_servers;  ///< Drained ones, which hold shards again.
  std::vector<ServerId> drained_servers;
  std::vector<ServerId> removed_servers;
  std::optional<std::uint32_t> failure_tolerance;  ///< Default: the most that the target allows.
  /// If not empty, the change does nothing else, and takes one version in the current phase.
  std::vector<CertificateSerial> revoked_certificates;
  std::optional<ClusterVersions> versions;  ///< Likewise.

  /// Such a change repeats the configuration of every group, so it is safe in each phase.
  [[nodiscard]] bool keeps_servers() const { return !revoked_certificates.empty() || versions; }
};

/// Returns version 0, with one server for each element of `racks`.
[[nodiscard]] Membership make_initial_membership(const std::vector<std::string>& racks,
                                                 std::uint32_t failure_tolerance);

/// Returns the first version of `change`, or why it is impossible. It supersedes a change that is learning.
[[nodiscard]] std::expected<Membership, std::string> begin_change(Membership membership,
                                                                  const MembershipChange& change);

/// Returns the version that follows `membership`, which is not stable.
[[nodiscard]] Membership advance_phase(Membership membership);

}  // namespace fieldlock
