#include "simulation/traffic.h"

#include <gtest/gtest.h>

namespace fieldlock::simulation {
namespace {

TEST(Traffic, AnIdleServerSendsNoMoreInALargerCluster) {
  // Each client uses every directory, so that every server has held cached values from most others.
  const std::vector<TrafficPhase> small = measure_traffic({16, 10, 16});
  const std::vector<TrafficPhase> large = measure_traffic({64, 10, 64});
  for (std::size_t index = 0; index < large.size(); ++index) {
    SCOPED_TRACE(large[index].name);
    EXPECT_EQ(large[index].failed_call_count, 0);
    if (!large[index].name.starts_with("idle")) continue;
    EXPECT_GT(small[index].mean.frames, 0);
    EXPECT_LT(large[index].mean.frames, 1.15 * small[index].mean.frames);
    EXPECT_LT(large[index].mean.messages, 1.15 * small[index].mean.messages);
    EXPECT_LT(large[index].mean.bytes, 1.15 * small[index].mean.bytes);
    EXPECT_LT(large[index].maximum.messages, 1.3 * small[index].maximum.messages);
  }
}

TEST(Traffic, FurtherLoopsAddFewFrames) {
  TrafficOptions options{.server_count = 8, .client_count_per_server = 3};
  const std::vector<TrafficPhase> one_loop = measure_traffic(options);
  options.loops = {.session_loop_count = 3, .shard_loop_count = 2};
  const std::vector<TrafficPhase> six_loops = measure_traffic(options);
  for (std::size_t index = 0; index < one_loop.size(); ++index) {
    SCOPED_TRACE(one_loop[index].name);
    EXPECT_EQ(six_loops[index].failed_call_count, 0);
    EXPECT_LT(six_loops[index].mean.frames, 1.15 * one_loop[index].mean.frames);
  }
}

}  // namespace
}  // namespace fieldlock::simulation
