#include <gtest/gtest.h>

#include "server/locking/issuer/scatter_lock.h"
#include "server/locking/issuer/simple_lock.h"

namespace fieldlock {
namespace {

using enum SimpleLockState;
using enum SimpleLockEvent;

TEST(SimpleLockTable, OnlyTheSharedStateGrantsToClients) {
  EXPECT_EQ(get_grant_scope(shared), GrantScope::clients);
  for (const SimpleLockState state : {recalling, cooling})
    EXPECT_EQ(get_grant_scope(state), GrantScope::server);
  for (const SimpleLockState state : {invalidating, exclusive})
    EXPECT_EQ(get_grant_scope(state), GrantScope::none);
}

TEST(SimpleLockTable, AWriterPassesBothRecallStepsFromEveryStateThatGrants) {
  for (const SimpleLockState state : {shared, recalling, cooling})
    EXPECT_EQ(get_next_state(state, writer_arrived), recalling);
  EXPECT_EQ(get_next_state(recalling, clients_released), invalidating);
  EXPECT_EQ(get_next_state(invalidating, servers_released), exclusive);
}

TEST(SimpleLockTable, ALaterWriterSharesTheRecall) {
  for (const SimpleLockState state : {invalidating, exclusive})
    EXPECT_EQ(get_next_state(state, writer_arrived), state);
}

TEST(SimpleLockTable, LowerBoundsRestartAFinishedRecall) {
  EXPECT_EQ(get_next_state(exclusive, bounds_recalled), recalling);
}

TEST(SimpleLockTable, GrantsResumeAfterASingleWriteOrATimeout) {
  for (const SimpleLockState state : {shared, recalling, invalidating, exclusive}) {
    EXPECT_EQ(get_next_state(state, written), shared);
    EXPECT_EQ(get_next_state(state, written_again), cooling);
  }
  for (const SimpleLockEvent event : {written, written_again})
    EXPECT_EQ(get_next_state(cooling, event), cooling);
  for (const SimpleLockState state : {exclusive, cooling})
    EXPECT_EQ(get_next_state(state, timed_out), shared);
}

TEST(SimpleLockTableDeathTest, ARecallNeitherTimesOutNorSkipsAStep) {
  EXPECT_DEATH(get_next_state(recalling, timed_out), "only the events");
  EXPECT_DEATH(get_next_state(invalidating, timed_out), "only the events");
  EXPECT_DEATH(get_next_state(recalling, servers_released), "only the events");
  EXPECT_DEATH(get_next_state(shared, clients_released), "only the events");
}

TEST(ScatterLockTable, EveryReaderIsFollowedByTheStartOfAGather) {
  using enum ScatterLockState;
  using enum ScatterLockEvent;
  ScatterLockState state = scattered;
  const auto apply_event = [&](ScatterLockEvent event) {
    const ScatterLockTransition transition = get_transition(state, event);
    state = transition.next;
    return transition.starts_gather;
  };
  EXPECT_TRUE(apply_event(reader_arrived));
  EXPECT_FALSE(apply_event(reader_arrived));
  EXPECT_FALSE(apply_event(reader_arrived));
  EXPECT_TRUE(apply_event(gather_finished));
  EXPECT_FALSE(apply_event(gather_finished));
  EXPECT_EQ(state, scattered);
}

TEST(ScatterLockTableDeathTest, AGatherCannotFinishBeforeItStarts) {
  EXPECT_DEATH(get_transition(ScatterLockState::scattered, ScatterLockEvent::gather_finished),
               "only the events");
}

}  // namespace
}  // namespace fieldlock
