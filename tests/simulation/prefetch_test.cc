#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

TEST(Prefetch, CachesEveryFileOfAScanThatExceedsTheGrantTable) {
  constexpr int batch_count = 20;
  constexpr int batch_size = 200;
  DirectedCluster cluster;
  cluster.options.cluster_map = {1, 1, 0};
  cluster.options.authority.max_granted_key_count = 6000;
  ASSERT_TRUE(cluster.start_servers());
  ClientProcess& client = cluster.add_client();
  const auto execute_batch = [&](int batch, auto request) {
    std::vector<AnyRequest> requests;
    for (int index = 0; index < batch_size; ++index) {
      request.location = fmt::format("/{}-{}", batch, index);
      requests.emplace_back(request);
    }
    return cluster.execute_concurrently(client, requests);
  };
  const auto count_cached = [&](int batch) {
    return std::ranges::count_if(execute_batch(batch, Stat{}), [](const HistoryRecord& record) {
      return std::get<StatReply>(record.result.value()).is_cached;
    });
  };
  for (int batch = 0; batch < batch_count; ++batch) execute_batch(batch, Create{});
  ASSERT_EQ(count_cached(0), 0);
  for (int batch = 1; batch < batch_count; ++batch) {
    execute_batch(batch, Stat{.is_prefetch = true});
    cluster.world.run_for(50ms);
    ASSERT_EQ(count_cached(batch), batch_size) << "batch " << batch;
  }
  EXPECT_EQ(count_cached(0), batch_size) << "the scan has displaced other grants";
}

}  // namespace
}  // namespace fieldlock::simulation
