#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "common/protocol/cluster_map.h"

namespace fieldlock {
namespace {

TEST(FailoverOrder, TheShardsOfAdjacentFailedServersSpreadOverTheOthers) {
  const ClusterMap cluster_map{.server_count = 16, .shard_count = 64, .failure_tolerance = 7};
  const auto is_running = [](ServerId server) { return std::to_underlying(server) >= 7; };
  std::map<ServerId, int> led_shard_counts;
  for (std::uint16_t shard = 0; shard < 64; ++shard) {
    const std::vector<ServerId> voters = cluster_map.get_voters(ShardId{shard});
    ++led_shard_counts[*std::ranges::find_if(voters, is_running)];
  }
  for (const auto& [server, shard_count] : led_shard_counts) EXPECT_LE(shard_count, 14);
}

}  // namespace
}  // namespace fieldlock
