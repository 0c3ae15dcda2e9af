#include "common/protocol/critical_racks.h"

#include <cstdint>
#include <map>
#include <set>
#include <utility>

namespace fieldlock {

std::vector<std::string> list_critical_racks(const ClusterMap& cluster_map) {
  const std::vector<ServerRecord>& servers = cluster_map.membership.servers;
  if (servers.empty()) return {};
  std::set<std::string> racks;
  for (std::uint32_t index = 0; index <= std::to_underlying(cluster_map.get_membership_group()); ++index) {
    const auto shard = static_cast<ShardId>(index);
    for (const std::vector<ServerId>& voters :
         {cluster_map.get_voters(shard), cluster_map.get_outgoing_voters(shard)}) {
      std::map<std::string, std::size_t> copy_counts;
      for (const ServerId voter : voters) {
        const std::string& rack = servers.at(std::to_underlying(voter)).rack;
        if (!rack.empty() && 2 * ++copy_counts[rack] > voters.size()) racks.insert(rack);
      }
    }
  }
  return {racks.begin(), racks.end()};
}

}  // namespace fieldlock
