#include <gtest/gtest.h>

#include "server/locking/issuer/write_barrier.h"
#include "unit/locking/test_server.h"
#include "unit/shard/test_shard.h"

namespace fieldlock {
namespace {

/// A writer and then a locker wait for an explicit lock, which its holder releases.
class LockFairnessTest : public testing::Test {
 protected:
  LockFairnessTest() { grants.get_leases().start_recovery({}); }

  void SetUp() override {
    store_holds({{ClientId{1}, Groups::link, true}});
    writer.emplace(barrier.clear(ClientId{2}, write_locks));
    server.scheduler.advance(1ms);
    locker.emplace(barrier.clear(ClientId{3}, explicit_locks));
    server.scheduler.advance(1ms);
    ASSERT_FALSE(writer->is_finished());
    store_holds({});
    barrier.record_writes(ClientId{1}, std::vector<LockRequest>{{key, LockMode::exclusive}});
    server.scheduler.advance(10ms);
    ASSERT_TRUE(writer->is_finished());
  }

  void store_holds(std::vector<ExplicitHold> holds) {
    Workspace workspace{shard.space};
    workspace.put_holds(key.inode, {}, std::move(holds));
    workspace.commit();
  }

  TestServer server{{}};
  TestShard shard{server.scheduler, server.cluster_map, ShardId{0}};
  GrantTable grants{server.context, ShardId{0}, shard.log, 100};
  WriteBarrier barrier{server.context, shard.space, grants};
  const LockKey key = LockKey::for_group(InodeId{10}, Groups::link);
  const std::vector<LockRequest> write_locks{{key, LockMode::exclusive, LockIntent::write}};
  const std::vector<LockRequest> explicit_locks{{key, LockMode::exclusive, LockIntent::hold_exclusive}};
  std::optional<StartedTask<void>> writer;
  std::optional<StartedTask<void>> locker;
};

TEST_F(LockFairnessTest, ALockerStaysBehindAWriterUntilItsWriteArrives) {
  EXPECT_FALSE(locker->is_finished());
  barrier.record_writes(ClientId{2}, write_locks);
  server.scheduler.advance();
  EXPECT_TRUE(locker->is_finished());
}

TEST_F(LockFairnessTest, ANewLockerQueuesBehindAWriterThatNoLongerWaits) {
  locker.reset();
  EXPECT_TRUE(barrier.has_earlier_waiters(explicit_locks));
  barrier.record_writes(ClientId{2}, write_locks);
  EXPECT_FALSE(barrier.has_earlier_waiters(explicit_locks));
}

TEST_F(LockFairnessTest, ALockerProceedsIfTheWriteNeverArrives) {
  server.scheduler.advance(250ms);
  EXPECT_TRUE(locker->is_finished());
}

TEST_F(LockFairnessTest, OnlyItsOwnersWriteEndsARenewedReservation) {
  for (int renewal_count = 0; renewal_count < 5; ++renewal_count) {
    const StartedTask renewal{barrier.clear(ClientId{2}, write_locks, BarrierMode::renew)};
    barrier.record_writes(ClientId{4}, write_locks);
    server.scheduler.advance(reservation_duration / 2);
  }
  EXPECT_FALSE(locker->is_finished());
  barrier.record_writes(ClientId{2}, write_locks);
  server.scheduler.advance();
  EXPECT_TRUE(locker->is_finished());
}

// See the script lock_waiter_queue_stalls_shard.
TEST_F(LockFairnessTest, NoWaiterRunsBeforeTheBreakOfALockHasCommitted) {
  locker.reset();
  store_holds({{ClientId{1}, Groups::link, true}});
  const StartedTask first{barrier.clear(ClientId{2}, write_locks)};
  const StartedTask second{barrier.clear(ClientId{4}, write_locks)};
  server.scheduler.advance(2 * server.cluster_map.lease_duration);
  EXPECT_EQ(server.counters.get("recall.explicit_lock_expired"), 1);
  EXPECT_FALSE(first.is_finished() || second.is_finished());
  shard.commit();
  EXPECT_TRUE(first.is_finished() && second.is_finished());
}

}  // namespace
}  // namespace fieldlock
