#pragma once

#include <string>
#include <vector>

#include "common/protocol/cluster_map.h"

namespace fieldlock {

/// Returns, in order, the racks that hold a majority of the voters of some group.
[[nodiscard]] std::vector<std::string> list_critical_racks(const ClusterMap& cluster_map);

}  // namespace fieldlock
