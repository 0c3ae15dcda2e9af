#include "server/locking/lock_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>
#include <vector>

#include "unit/state/manual_scheduler.h"

namespace fieldlock {
namespace {

using enum LockMode;

class LockTableTest : public testing::Test {
 protected:
  static bool try_acquire(LockOwner& owner, const LockRequest& request) {
    if (!owner.can_acquire({&request, 1})) return false;
    owner.acquire_now({&request, 1});
    return true;
  }

  const LockKey low_key = LockKey::for_layout(InodeId{5});
  const LockKey high_key = LockKey::for_group(InodeId{5}, Groups::link);
  ManualScheduler scheduler;
  LockTable table{scheduler};
  LockOwner first{table};
  LockOwner second{table};
  LockOwner third{table};
  LockOwner fourth{table};
};
using LockTableDeathTest = LockTableTest;

TEST(LockKey, TheGlobalOrderIsMoveLayoutsNamesInodes) {
  const InodeId low{2};
  const InodeId high{3};
  const std::vector keys{LockKey::for_directory_move(),
                         LockKey::for_layout(low),
                         LockKey::for_layout(high),
                         LockKey::for_part(low, ShardId{0}),
                         LockKey::for_name(low, ShardId{0}, 0),
                         LockKey::for_part(low, ShardId{1}),
                         LockKey::for_part(high, ShardId{0}),
                         LockKey::for_group(low, Groups::dirstat),
                         LockKey::for_link(low, 0),
                         LockKey::for_group(high, Groups::link)};
  EXPECT_EQ(std::ranges::adjacent_find(keys, std::greater_equal{}), keys.end());
}

TEST_F(LockTableTest, OnlyAPreparedWriterStopsAnImmediateReadOfOwnership) {
  const LockKey key = LockKey::for_group(InodeId{5}, Groups::ownership);
  const auto can_apply = [&](const LockRequest& request) { return third.can_apply_now({&request, 1}); };
  ASSERT_TRUE(try_acquire(first, {key, shared}));
  TaskScope tasks;
  tasks.spawn(second.acquire_in_order({key, exclusive}));
  EXPECT_FALSE(try_acquire(third, {key, shared}));
  EXPECT_TRUE(can_apply({key, shared}));
  EXPECT_FALSE(can_apply({key, shared, LockIntent::hold_shared}));
  EXPECT_FALSE(can_apply({key, exclusive}));

  first.release_all();
  ASSERT_TRUE(second.holds({key, exclusive}));
  EXPECT_TRUE(can_apply({key, shared}));
  second.mark_prepared();
  EXPECT_FALSE(can_apply({key, shared}));

  ASSERT_TRUE(try_acquire(fourth, {high_key, exclusive}));
  EXPECT_FALSE(can_apply({high_key, shared}));
}

TEST_F(LockTableTest, VisitsLocksInTheOrderOfTheirKeys) {
  std::list<LockOwner> owners;
  for (std::uint64_t number = 20; number > 0; --number) {
    owners.emplace_back(table).client = ClientId{number};
    ASSERT_TRUE(try_acquire(owners.back(), {LockKey::for_layout(InodeId{number}), shared}));
  }
  std::vector<ClientId> clients;
  table.visit_locks([](const LockKey& /*key*/) { return true; },
                    [&](LockMode /*mode*/, const auto& holders, const auto& /*waiters*/) {
                      for (const LockOwner* owner : holders) clients.push_back(owner->client);
                    });
  EXPECT_EQ(clients.size(), owners.size());
  EXPECT_TRUE(std::ranges::is_sorted(clients));
}

TEST_F(LockTableTest, OnlyEqualNonExclusiveModesAreCompatible) {
  for (const LockMode held : {shared, update, exclusive}) {
    for (const LockMode requested : {shared, update, exclusive}) {
      ASSERT_TRUE(try_acquire(first, {low_key, held}));
      EXPECT_EQ(try_acquire(second, {low_key, requested}), held == requested && held != exclusive);
      first.release_all();
      second.release_all();
      EXPECT_TRUE(table.is_empty());
    }
  }
}

TEST_F(LockTableTest, WaitersOfEqualAgeAreAdmittedInArrivalOrder) {
  ASSERT_TRUE(try_acquire(first, {low_key, shared}));
  const StartedTask writer{second.acquire_in_order({low_key, exclusive})};
  EXPECT_FALSE(try_acquire(third, {low_key, shared}));
  const StartedTask reader{third.acquire_in_order({low_key, shared})};
  const StartedTask last_reader{fourth.acquire_in_order({low_key, shared})};
  EXPECT_TRUE(table.has_writer(low_key));

  first.release_all();
  scheduler.advance();
  EXPECT_TRUE(writer.is_finished());
  EXPECT_FALSE(reader.is_finished());
  second.release_all();
  scheduler.advance();
  EXPECT_TRUE(reader.is_finished() && last_reader.is_finished());
  EXPECT_EQ(table.count_earlier_holders(low_key, &fourth), 1);
  EXPECT_EQ(table.count_earlier_holders(low_key, &first), 2);
}

TEST_F(LockTableTest, AnOlderOperationPrecedesEarlierWaiters) {
  ASSERT_TRUE(try_acquire(first, {low_key, exclusive}));
  const StartedTask younger{second.acquire_in_order({low_key, exclusive}, TimePoint{2s})};
  const StartedTask older{third.acquire_in_order({low_key, exclusive}, TimePoint{1s})};
  first.release_all();
  scheduler.advance();
  EXPECT_TRUE(older.is_finished());
  EXPECT_FALSE(younger.is_finished());
}

TEST_F(LockTableTest, ACancelledWaiterAdmitsTheWaitersBehindIt) {
  ASSERT_TRUE(try_acquire(first, {low_key, shared}));
  const StartedTask writer{second.acquire_in_order({low_key, exclusive})};
  const StartedTask reader{third.acquire_in_order({low_key, shared})};
  second.release_all();
  scheduler.advance();
  EXPECT_TRUE(writer.is_finished());
  EXPECT_FALSE(second.holds({low_key, shared}));
  EXPECT_TRUE(third.holds({low_key, shared}));
}

TEST_F(LockTableTest, TwoCopiesOfARequestShareOneQueuePosition) {
  ASSERT_TRUE(try_acquire(first, {low_key, exclusive}));
  const StartedTask original{second.acquire_in_order({low_key, exclusive})};
  const StartedTask copy{second.acquire_in_order({low_key, exclusive})};
  first.release_all();
  scheduler.advance();
  EXPECT_TRUE(original.is_finished() && copy.is_finished());
  second.release_all();
  EXPECT_TRUE(table.is_empty());
}

TEST_F(LockTableTest, ListsTheWaitsOfOneClientUntilTheyEnd) {
  second.client = third.client = ClientId{7};
  ASSERT_TRUE(try_acquire(first, {low_key, exclusive}) && try_acquire(first, {high_key, exclusive}));
  const StartedTask admitted{second.acquire_in_order({low_key, exclusive}, TimePoint{1s})};
  const StartedTask cancelled{third.acquire_in_order({high_key, exclusive}, TimePoint{2s})};
  const StartedTask other_client{fourth.acquire_in_order({high_key, exclusive}, TimePoint{3s})};
  const std::vector waits{std::pair{low_key, TimePoint{1s}}, std::pair{high_key, TimePoint{2s}}};
  EXPECT_EQ(table.list_waits(ClientId{7}), waits);
  third.release_all();
  EXPECT_EQ(table.list_waits(ClientId{7}), std::vector{waits.front()});
  first.release_all();
  scheduler.advance();
  EXPECT_TRUE(table.list_waits(ClientId{7}).empty());
}

TEST_F(LockTableTest, ReleaseFromKeepsTheEarlierKeys) {
  ASSERT_TRUE(try_acquire(first, {low_key, exclusive}) && try_acquire(first, {high_key, exclusive}));
  EXPECT_TRUE(first.release_from(high_key));
  EXPECT_FALSE(first.release_from(high_key));
  EXPECT_TRUE(table.is_held_exclusively(low_key));
  EXPECT_FALSE(table.has_writer(high_key));
}

TEST_F(LockTableTest, AReadWaitsOnlyForOwnersPreparedBeforeIt) {
  ASSERT_TRUE(try_acquire(first, {low_key, update}) && try_acquire(second, {high_key, exclusive}));
  first.mark_prepared();
  const LockTable::PrepareSequence arrival = table.get_prepare_sequence();
  const StartedTask read{table.wait_for_prepared_holders(low_key)};
  ASSERT_TRUE(try_acquire(second, {low_key, update}));
  second.mark_prepared();
  EXPECT_EQ(table.find_prepared_writer(low_key, arrival), &first);
  EXPECT_EQ(table.find_prepared_writer(high_key, arrival), nullptr);
  scheduler.advance();
  EXPECT_FALSE(read.is_finished());
  first.release_all();
  scheduler.advance();
  EXPECT_TRUE(read.is_finished());
}

TEST_F(LockTableDeathTest, WaitingOutOfOrderOrForAnUpgradeAborts) {
  ASSERT_TRUE(try_acquire(first, {high_key, shared}));
  EXPECT_DEATH(StartedTask<void>(first.acquire_in_order({low_key, shared})), "global order");
  EXPECT_DEATH(StartedTask<void>(first.acquire_in_order({high_key, exclusive})), "global order");
}

}  // namespace
}  // namespace fieldlock
