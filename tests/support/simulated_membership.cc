#include "support/simulated_membership.h"

#include <algorithm>

namespace fieldlock {

void SimulatedMembershipStore::write_membership(const Membership& membership, Action on_durable) {
  // Long enough that servers often act on different versions.
  const int latency_factor = device_.get_random()() % 4 == 0 ? 200 : 2;
  if (device_.get_random()() % 2 == 0) disk_.membership = membership;
  device_.submit(
      [this, membership, on_durable = std::move(on_durable)]() mutable {
        disk_.membership = membership;
        on_durable();
      },
      latency_factor);
}

ClusterMap recover_cluster_map(ClusterMap initial_map, const SimulatedDisk& disk) {
  if (disk.membership.version > 0) initial_map.set_membership(disk.membership);
  return initial_map;
}

MembershipChange draw_membership_change(const Membership& membership, std::size_t id_count,
                                        std::uint32_t min_failure_tolerance, std::uint64_t seed) {
  std::mt19937_64 random{seed};
  MembershipChange change{.base_version = membership.version};
  if (random() % 8 == 0) {
    change.revoked_certificates.push_back(CertificateSerial{random() | 1U});
    return change;
  }
  for (std::size_t count = random() % (id_count - membership.servers.size() + 1); count > 0; --count)
    change.added_servers.push_back({.rack = std::string(random() % 3, 'r')});
  std::size_t server_count = membership.target.servers.size() + change.added_servers.size();
  const std::uint64_t leave_percent = 30 * (random() % 4);
  for (std::size_t index = 0; index < membership.servers.size(); ++index) {
    const auto server = static_cast<ServerId>(index);
    if (membership.target.contains(server)) {
      if (random() % 100 >= leave_percent) continue;
      (random() % 4 == 0 ? change.removed_servers : change.drained_servers).push_back(server);
      --server_count;
    } else if (!membership.servers[index].is_removed && random() % 4 != 0) {
      change.resumed_servers.push_back(server);
      ++server_count;
    }
  }
  const std::uint32_t max_tolerance = get_max_failure_tolerance(std::max<std::size_t>(server_count, 1));
  change.failure_tolerance = std::max(min_failure_tolerance, random() % 2 == 0 ? max_tolerance : 0);
  return change;
}

}  // namespace fieldlock
