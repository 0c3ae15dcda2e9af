#include "server/locking/issuer/holder_registry.h"

#include <gtest/gtest.h>

#include "server/locking/issuer/grant_table.h"
#include "server/namespace/rows.h"
#include "unit/locking/test_server.h"
#include "unit/state/test_state.h"

namespace fieldlock {
namespace {

constexpr Duration lease = 4s;
constexpr Peer first_process{ServerId{1}, Incarnation{2}};
constexpr Peer second_process{ServerId{1}, Incarnation{3}};
constexpr Peer all_processes{ServerId{1}};

class HolderRegistryTest : public testing::Test {
 protected:
  HolderRegistryTest() { leases.start_recovery({}); }

  /// Returns what a new authority would restore.
  std::vector<Peer> list_stored_processes() {
    shard.write_checkpoint();
    HolderRegistry successor{server.context, shard.state, leases};
    for (const auto& [key, value] : shard.disk.shards[ShardId{}].pairs) successor.restore({key, value});
    return successor.list_processes();
  }

  void register_with_lease(Peer process) {
    std::ignore = registry.register_process(process);
    EXPECT_FALSE(registry.may_grant_to(process));
    shard.commit();
    EXPECT_TRUE(registry.may_grant_to(process));
    EXPECT_TRUE(leases.renew(process, server.scheduler.get_time()));
  }

  TestServer server{{.server_count = 2, .lease_duration = lease}};
  TestState shard{server.scheduler};
  GrantTable grants{server.context, ShardId{}, shard.log, 4};
  HolderLeases& leases = grants.get_leases();
  HolderRegistry registry{server.context, shard.state, leases};
};

TEST_F(HolderRegistryTest, TheRowCoversEveryProcessWithALease) {
  register_with_lease(first_process);
  EXPECT_EQ(list_stored_processes(), std::vector{first_process});
  register_with_lease(second_process);
  server.scheduler.advance(lease * 3 / 4);
  EXPECT_EQ(list_stored_processes(), std::vector{all_processes});

  EXPECT_TRUE(leases.renew(second_process, server.scheduler.get_time()));
  for (int step = 0; step < 8; ++step) server.scheduler.advance(lease / 16);
  EXPECT_TRUE(registry.may_grant_to(second_process));
  EXPECT_FALSE(registry.may_grant_to(first_process));
  EXPECT_EQ(list_stored_processes(), std::vector{second_process});

  for (int step = 0; step < 32; ++step) server.scheduler.advance(lease / 8);
  EXPECT_EQ(list_stored_processes(), std::vector<Peer>{});
}

TEST_F(HolderRegistryTest, TheRowOfAReplacedProcessEndsWithItsLease) {
  register_with_lease({ServerId{0}, Incarnation{7}});
  for (int step = 0; step < 7; ++step) server.scheduler.advance(lease / 8);
  EXPECT_EQ(list_stored_processes().size(), 1);
  for (int step = 0; step < 3; ++step) server.scheduler.advance(lease / 8);
  EXPECT_EQ(list_stored_processes(), std::vector<Peer>{});
}

TEST_F(HolderRegistryTest, TheEmptyRowOfAnEarlierReleaseCoversAllProcesses) {
  registry.restore({make_holder_key(all_processes.server), ""});
  EXPECT_EQ(registry.list_processes(), std::vector{all_processes});
}

}  // namespace
}  // namespace fieldlock
