#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/cluster/rolling_upgrade.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

ClusterStatus make_healthy_status(std::uint32_t server_count) {
  ClusterStatus status{.failure_tolerance = (server_count - 1) / 2, .shard_count = server_count};
  for (std::uint32_t id = 0; id < server_count; ++id)
    status.servers.push_back({.id = id, .state = ServerState::up, .led_shard_count = 1});
  return status;
}

TEST(UpgradeCheckTest, EveryMemberMustBeUp) {
  ClusterStatus status = make_healthy_status(3);
  EXPECT_EQ(find_stop_problem(0, status), "");
  status.servers[2].state = ServerState::catching_up;
  EXPECT_EQ(find_stop_problem(0, status), "server 2 is not up");
}

TEST(UpgradeCheckTest, APossibleRelayIsNotStopped) {
  ClusterStatus status = make_healthy_status(3);
  status.failed_links = {{1, 2}};
  EXPECT_EQ(find_stop_problem(0, status), "the link between servers 1 and 2 is down");
  EXPECT_EQ(find_stop_problem(1, status), "");
}

// tests/reproductions/upgrade_fails_creates_beside_low_disk.py
TEST(UpgradeCheckTest, AMajorityWithDiskSpaceMustRemain) {
  ClusterStatus status = make_healthy_status(3);
  status.servers[2].is_disk_low = true;
  EXPECT_THAT(find_stop_problem(0, status), HasSubstr("disk space is low on server 2"));
  EXPECT_EQ(find_stop_problem(2, status), "");

  status = make_healthy_status(5);
  status.servers[2].is_disk_low = true;
  EXPECT_EQ(find_stop_problem(0, status), "");
  status.servers[3].is_disk_low = true;
  EXPECT_THAT(find_stop_problem(0, status), HasSubstr("ENOSPC"));
}

}  // namespace
}  // namespace fieldlock
