#include <gtest/gtest.h>

#include "fieldlock/limits.h"
#include "server/locking/issuer/write_barrier.h"
#include "unit/locking/test_server.h"
#include "unit/shard/planning_cluster.h"

namespace fieldlock {
namespace {

TEST(LockHolderLimitTest, ASharedLockerBreaksTheOldestHoldsAfterOneLease) {
  TestServer server{{}};
  TestShard shard{server.scheduler, server.cluster_map, ShardId{0}};
  GrantTable grants{server.context, ShardId{0}, shard.log, 100};
  WriteBarrier barrier{server.context, shard.space, grants};
  const InodeId file{10};
  const ClientId locker{max_inode_lock_holder_count + 1};
  const std::vector<LockRequest> locks{
      {LockKey::for_group(file, Groups::size), LockMode::exclusive, LockIntent::hold_shared}};
  std::vector<ExplicitHold> holds;
  while (holds.size() < max_inode_lock_holder_count)
    holds.push_back({ClientId{holds.size() + 1}, Groups::size, false});
  Workspace workspace{shard.space};
  workspace.put_holds(file, {}, holds);
  workspace.commit();
  const auto is_blocked = [&](ClientId client) {
    Workspace rows{shard.space};
    return barrier.is_blocked(rows, client, locks);
  };
  EXPECT_FALSE(is_blocked(ClientId{1}));
  EXPECT_TRUE(is_blocked(locker));

  const StartedTask cleared{barrier.clear(locker, locks)};
  server.scheduler.advance(server.cluster_map.lease_duration);
  EXPECT_TRUE(is_blocked(locker));
  server.scheduler.advance(server.cluster_map.lease_duration / 10);
  EXPECT_FALSE(cleared.is_finished());
  shard.commit();
  EXPECT_TRUE(cleared.is_finished());
  EXPECT_FALSE(is_blocked(locker));
  holds = Workspace{shard.space}.read_holds(file, {.has_explicit_locks = true});
  ASSERT_EQ(holds.size(), max_inode_lock_holder_count * 7 / 8);
  EXPECT_EQ(holds.back().client, ClientId{max_inode_lock_holder_count});
}

// See the script shared_lock_limit_never_breaks.
TEST(LockHolderLimitTest, APlanAtTheLimitReachesTheBarrierAndBreaksOnlySharedHolds) {
  PlanningCluster cluster;
  const InodeId file = cluster.execute({root_inode, "file"}, CreateOperation{0644}).result.inode;
  std::vector<ExplicitHold> holds{{ClientId{2}, Groups::xattr, true}};
  while (holds.size() < max_inode_lock_holder_count)
    holds.push_back({ClientId{holds.size() + 2}, Groups::size, false});
  Workspace workspace{cluster.get_namespace(get_home_shard(file))};
  workspace.put_holds(file, workspace.read_inode(file).value_or(InodeRow{}), holds);
  workspace.commit();
  const PlanningCluster::Plan plan = cluster.execute({file}, LockOperation{Groups::size, false});
  EXPECT_EQ(plan.result.status, Status::ok);
  EXPECT_TRUE(drop_conflicting_holds(holds, ClientId{1}, {&plan.locks.back(), 1}));
  EXPECT_EQ(holds.front().groups, Groups::xattr);
  EXPECT_EQ(std::ranges::count(holds, Groups::none, &ExplicitHold::groups), max_inode_lock_holder_count / 8);
}

}  // namespace
}  // namespace fieldlock
