#include <gtest/gtest.h>

#include "simulation/directed_cluster.h"

namespace fieldlock::simulation {
namespace {

class DirectoryTimesTest : public testing::Test, public DirectedCluster {};

TEST_F(DirectoryTimesTest, ACreateOnASlowerClockKeepsTheTimeOfATouch) {
  options.cluster_map = {1, 1, 0};
  ASSERT_TRUE(start_servers());
  ClientProcess& client = add_client();
  const auto read_mtime_ns = [&] {
    const HistoryRecord record = execute(client, Stat{"/d", Groups::dirstat});
    return std::get<StatReply>(record.result.value()).attributes.dirstat.value_or(DirstatGroup{}).mtime_ns;
  };
  ASSERT_TRUE(execute(client, Mkdir{"/d"}).result);
  servers.front().step_wall_clock(-10s);
  ASSERT_TRUE(execute(client, SetTimes{"/d", {}, {TimeUpdate::Kind::now}}).result);
  const std::int64_t touch_time_ns = read_mtime_ns();
  servers.front().step_wall_clock(-10s);
  ASSERT_TRUE(execute(client, Create{"/d/f"}).result);
  EXPECT_GE(read_mtime_ns(), touch_time_ns);
}

}  // namespace
}  // namespace fieldlock::simulation
