#include "common/protocol/membership.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace fieldlock {
namespace {

using ChangeResult = std::expected<void, std::string>;

std::unexpected<std::string> make_server_error(ServerId server, std::string_view problem) {
  return std::unexpected("server " + std::to_string(std::to_underlying(server)) + " " + std::string{problem});
}

/// Orders the servers so that neighbors are in different racks, which balances the copies among them.
void interleave_racks(std::vector<ServerId>& servers, const std::vector<ServerRecord>& records) {
  std::map<std::string_view, std::size_t> rack_sizes;
  std::multimap<std::size_t, ServerId> servers_by_index_in_rack;
  for (const ServerId server : servers)
    servers_by_index_in_rack.emplace(rack_sizes[records[std::to_underlying(server)].rack]++, server);
  std::ranges::transform(servers_by_index_in_rack, servers.begin(),
                         [](const auto& item) { return item.second; });
}

bool is_valid_placement(const ShardPlacement& placement, std::size_t server_count) {
  const std::set<ServerId> servers{placement.servers.begin(), placement.servers.end()};
  return !servers.empty() && servers.size() == placement.servers.size() &&
         std::to_underlying(*servers.rbegin()) < server_count &&
         placement.failure_tolerance <= get_max_failure_tolerance(servers.size());
}

ChangeResult validate_servers(const Membership& membership, const MembershipChange& change) {
  std::set<ServerId> named_servers;
  for (const auto* servers : {&change.resumed_servers, &change.drained_servers, &change.removed_servers}) {
    for (const ServerId server : *servers) {
      if (std::to_underlying(server) >= membership.servers.size())
        return make_server_error(server, "does not exist");
      if (membership.servers[std::to_underlying(server)].is_removed)
        return make_server_error(server, "is removed");
      if (!named_servers.insert(server).second) return make_server_error(server, "is named twice");
      const bool is_drained = !membership.target.contains(server);
      if (servers == &change.resumed_servers && !is_drained)
        return make_server_error(server, "is not drained");
      if (servers == &change.drained_servers && is_drained)
        return make_server_error(server, "is already drained");
    }
  }
  if (membership.servers.size() + change.added_servers.size() > max_server_count)
    return std::unexpected("a cluster has at most " + std::to_string(max_server_count) + " server ids");
  return {};
}

void update_target_servers(Membership& membership, const MembershipChange& change) {
  std::vector<ServerId> joining_servers = change.resumed_servers;
  for (ServerRecord record : change.added_servers) {
    record.is_removed = false;
    joining_servers.push_back(static_cast<ServerId>(membership.servers.size()));
    membership.servers.push_back(std::move(record));
  }
  for (const ServerId server : change.removed_servers)
    membership.servers[std::to_underlying(server)].is_removed = true;
  std::vector<ServerId> servers;
  auto next_joining = joining_servers.begin();
  for (const ServerId server : membership.target.servers) {
    if (!membership.servers[std::to_underlying(server)].is_removed &&
        std::ranges::count(change.drained_servers, server) == 0) {
      servers.push_back(server);
    } else if (next_joining != joining_servers.end()) {
      servers.push_back(*next_joining++);
    }
  }
  servers.insert(servers.end(), next_joining, joining_servers.end());
  interleave_racks(servers, membership.servers);
  membership.target.servers = std::move(servers);
}

std::expected<Membership, std::string> add_revocations(Membership membership,
                                                       const std::vector<CertificateSerial>& serials) {
  std::set<CertificateSerial> revoked{serials.begin(), serials.end()};
  revoked.insert(membership.revoked_certificates.begin(), membership.revoked_certificates.end());
  if (revoked.size() > max_revoked_certificate_count) {
    return std::unexpected("a cluster has at most " + std::to_string(max_revoked_certificate_count) +
                           " revoked certificates");
  }
  membership.revoked_certificates.assign(revoked.begin(), revoked.end());
  ++membership.version;
  return membership;
}

std::expected<Membership, std::string> raise_versions(Membership membership, const ClusterVersions& next) {
  const ClusterVersions current = std::exchange(membership.versions.value, next);
  if (next.server_version < current.server_version || next.active_version < current.active_version ||
      next.min_client_version < current.min_client_version)
    return std::unexpected("the versions of a cluster cannot decrease");
  if (next.server_version > protocol_version || next.active_version > current.server_version ||
      next.min_client_version > next.active_version)
    return std::unexpected("the servers must have a version before it is active, or required of clients");
  ++membership.version;
  return membership;
}

}  // namespace

bool ShardPlacement::contains(ServerId server) const {
  return std::ranges::find(servers, server) != servers.end();
}

bool Membership::is_valid() const {
  return servers.size() <= max_server_count && is_valid_placement(placement, servers.size()) &&
         is_valid_placement(target, servers.size());
}

bool Membership::is_member(ServerId server) const {
  return placement.contains(server) || target.contains(server);
}

bool Membership::has_left(ServerId server) const {
  const std::size_t index = std::to_underlying(server);
  return index < servers.size() && servers[index].is_removed && !is_member(server);
}

bool Membership::is_revoked(CertificateSerial serial) const {
  return std::ranges::binary_search(revoked_certificates, serial);
}

std::vector<std::string> Membership::get_client_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(servers.size());
  for (const ServerRecord& record : servers) addresses.push_back(record.client_address);
  return addresses;
}

Membership make_initial_membership(const std::vector<std::string>& racks, std::uint32_t failure_tolerance) {
  Membership membership{.placement = {.failure_tolerance = failure_tolerance}};
  for (const std::string& rack : racks) {
    membership.placement.servers.push_back(static_cast<ServerId>(membership.servers.size()));
    membership.servers.push_back({.rack = rack});
  }
  interleave_racks(membership.placement.servers, membership.servers);
  membership.target = membership.placement;
  return membership;
}

std::expected<Membership, std::string> begin_change(Membership membership, const MembershipChange& change) {
  if (change.base_version != membership.version ||
      (!change.keeps_servers() && membership.phase > MembershipPhase::learning))
    return std::unexpected("another change of membership is in progress");
  if (change.versions) return raise_versions(std::move(membership), *change.versions);
  if (change.keeps_servers()) return add_revocations(std::move(membership), change.revoked_certificates);
  if (auto valid = validate_servers(membership, change); !valid) return std::unexpected(valid.error());
  update_target_servers(membership, change);
  const auto server_count = static_cast<std::uint32_t>(membership.target.servers.size());
  if (server_count == 0) return std::unexpected("no server would be left to hold the shards");
  const std::uint32_t max_tolerance = get_max_failure_tolerance(server_count);
  membership.target.failure_tolerance = change.failure_tolerance.value_or(max_tolerance);
  if (membership.target.failure_tolerance > max_tolerance) {
    return std::unexpected("failure_tolerance is " + std::to_string(membership.target.failure_tolerance) +
                           "; " + std::to_string(server_count) + " servers allow at most " +
                           std::to_string(max_tolerance));
  }
  ++membership.version;
  membership.phase = MembershipPhase::learning;
  return membership;
}

Membership advance_phase(Membership membership) {
  ++membership.version;
  if (membership.phase == MembershipPhase::retiring) {
    membership.phase = MembershipPhase::stable;
    membership.placement = membership.target;
  } else {
    membership.phase = static_cast<MembershipPhase>(std::to_underlying(membership.phase) + 1);
  }
  return membership;
}

}  // namespace fieldlock
