#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

// Concurrent large values fill an entry, which is then proposed whatever the backlog.
TEST(StalledStore, LargeWritesWaitInsteadOfGrowingTheLog) {
  constexpr int file_count = 100;
  constexpr int write_count = 1500;
  DirectedCluster cluster;
  cluster.options.cluster_map = {1, 1, 0};
  cluster.options.replication.checkpoint_bytes = std::size_t{1} << 20U;
  ASSERT_TRUE(cluster.start_servers());
  ClientProcess& client = cluster.add_client();
  const auto make_write = [](int index, std::size_t value_bytes) {
    return SetXattr{fmt::format("/{}", index % file_count), "user.a", std::string(value_bytes, 'v')};
  };
  for (int index = 0; index < file_count; ++index) {
    ASSERT_TRUE(cluster.execute(client, Create{fmt::format("/{}", index)}).result);
    ASSERT_TRUE(cluster.execute(client, make_write(index, 1)).result);
  }

  cluster.servers[0].stall_store(10s);
  int started_count = 0;
  int success_count = 0;
  std::function<void()> start_write = [&] {
    if (started_count == write_count) return;
    client.execute(make_write(started_count++, 60'000), {{}, 60s}, [&](const HistoryRecord& record) {
      success_count += record.result ? 1 : 0;
      client.run_after(0s, start_write);
    });
  };
  for (int index = 0; index < file_count; ++index) client.run_after(0s, start_write);
  cluster.world.run_for(9s);
  EXPECT_GT(success_count, 0);
  // The backlog of 4 MiB, one write of each file, and two full entries.
  EXPECT_LT(success_count, 300);
  EXPECT_TRUE(cluster.world.run_until([&] { return success_count == write_count; }, 50s));
}

}  // namespace
}  // namespace fieldlock::simulation
