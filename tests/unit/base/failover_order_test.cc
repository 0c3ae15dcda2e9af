#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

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

TEST(FailoverOrder, TheShardsOfOneServerHaveSeveralFirstSuccessors) {
  for (const std::uint32_t server_count : {3U, 5U, 7U, 16U}) {
    const ClusterMap cluster_map{server_count, 4 * server_count, (server_count - 1) / 2};
    std::map<ServerId, std::set<ServerId>> successors;
    for (std::uint32_t shard = 0; shard < cluster_map.shard_count; ++shard) {
      const std::vector<ServerId> voters = cluster_map.get_voters(static_cast<ShardId>(shard));
      successors[voters.at(0)].insert(voters.at(1));
    }
    const std::size_t expected_count = server_count == 7 ? 3 : std::min(server_count - 1, 4U);
    for (const auto& [server, servers] : successors)
      EXPECT_EQ(servers.size(), expected_count) << server_count;
  }
}

}  // namespace
}  // namespace fieldlock
