#include "echo/echo.h"

#include <gtest/gtest.h>

#include <array>

namespace fieldlock::echo {
namespace {

TEST(EchoTest, RecordsEveryScheduledCall) {
  const Server server{{"127.0.0.1", 0}, 2};
  const bench::Histogram latencies = run_load({.servers = {{"127.0.0.1", server.get_port()}},
                                               .connection_count = 8,
                                               .calls_per_second = 10'000,
                                               .duration = 200ms});
  EXPECT_NEAR(static_cast<double>(latencies.get_count()), 2000, 400);
  EXPECT_GT(latencies.get_quantile(0.01), Duration::zero());
}

TEST(EchoTest, TheNetworkTailIsTheLowestP99) {
  std::array<bench::Histogram, 3> runs;
  runs[0].record(7ms);
  runs[1].record(3ms);
  runs[2].record(1ms);
  runs[2].record(9ms);
  EXPECT_EQ(compute_network_tail(runs), 3ms);
}

}  // namespace
}  // namespace fieldlock::echo
