#include "server/replication/snapshot_throttle.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

/// Returns how many chunks a sender with unlimited data sends in `period_count` periods.
int count_chunks(SnapshotThrottle& throttle, std::optional<Duration> commit_latency, int period_count) {
  int chunk_count = 0;
  for (int period = 0; period < period_count; ++period) {
    throttle.refill(commit_latency, true);
    for (; throttle.has_budget(); throttle.charge_chunk()) ++chunk_count;
  }
  return chunk_count;
}

TEST(SnapshotThrottle, GrowsQuicklyOnAnIdleServer) {
  SnapshotThrottle throttle;
  EXPECT_GT(count_chunks(throttle, std::nullopt, 10), 1000);
}

TEST(SnapshotThrottle, YieldsToSlowCommitsButNeverStops) {
  SnapshotThrottle throttle;
  count_chunks(throttle, std::nullopt, 10);
  count_chunks(throttle, 50ms, 20);
  EXPECT_EQ(count_chunks(throttle, 50ms, 20), 10);
}

TEST(SnapshotThrottle, ComparesWithTheLatencyBeforeTheTransfers) {
  SnapshotThrottle throttle;
  for (int period = 0; period < 200; ++period) throttle.refill(50ms, false);
  EXPECT_GT(count_chunks(throttle, 50ms, 20), 100);
}

TEST(SnapshotThrottle, AdoptsTheMedianLatencyThatPersistsAtTheMinimumBudget) {
  SnapshotThrottle throttle;
  count_chunks(throttle, 10ms, 1);
  count_chunks(throttle, 30ms, 48);
  count_chunks(throttle, 1s, 1);
  EXPECT_GT(count_chunks(throttle, 30ms, 40), 100);
  count_chunks(throttle, 100ms, 20);
  EXPECT_EQ(count_chunks(throttle, 100ms, 20), 10);
}

TEST(SnapshotThrottle, AdoptsALatencyThatPersistsBetweenOccasionalFastPeriods) {
  SnapshotThrottle throttle;
  for (int round = 0; round < 10; ++round) {
    count_chunks(throttle, 30ms, 5);
    count_chunks(throttle, 2ms, 1);
  }
  EXPECT_GT(count_chunks(throttle, 30ms, 40), 100);
}

TEST(SnapshotThrottle, KeepsItsBaselineIfTheBudgetRecoversBetweenSlowPeriods) {
  SnapshotThrottle throttle;
  for (int round = 0; round < 20; ++round) {
    count_chunks(throttle, 30ms, 5);
    count_chunks(throttle, 2ms, 15);
  }
  count_chunks(throttle, 30ms, 20);
  EXPECT_EQ(count_chunks(throttle, 30ms, 20), 10);
}

}  // namespace
}  // namespace fieldlock
