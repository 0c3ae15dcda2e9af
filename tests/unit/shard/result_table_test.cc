#include "server/namespace/result_table.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <set>

#include "common/protocol/request_epoch.h"
#include "server/namespace/result_sources.h"
#include "server/namespace/state/row_batch.h"
#include "unit/state/test_state.h"

namespace fieldlock {
namespace {

constexpr InodeId directory{10};
constexpr ResultOptions options{.retention_epoch_count = 15,
                                .max_row_count = 1000,
                                .min_idle_epoch_count = 3,
                                .max_client_row_count = 600};
constexpr std::size_t slice_row_count = 16;

enum class Lookup : std::uint8_t { executable, recorded, expired };

Mutation make_mutation(std::uint64_t sequence, std::uint64_t sequence_floor = 1, std::uint32_t epoch = 1,
                       ClientId client = ClientId{1}) {
  return {.client = client,
          .sequence = sequence,
          .sequence_floor = sequence_floor,
          .epoch = epoch,
          .target = {directory, "name"}};
}

Mutation mark_resent(Mutation mutation) {
  mutation.is_resent = true;
  return mutation;
}

Lookup look_up(ResultTable& table, const Mutation& mutation) {
  const std::optional<MutationResult> result =
      table.find_result({mutation.client, mutation.sequence, mutation.epoch}, mutation.is_resent);
  if (!result) return Lookup::executable;
  if (result->outcome == MutationOutcome::expired) return Lookup::expired;
  EXPECT_EQ(result->inode, InodeId{mutation.sequence});
  return Lookup::recorded;
}

class ResultTableTest : public testing::Test {
 protected:
  /// The result identifies the sequence.
  void record_result(const Mutation& mutation) {
    live_table.record_result(mutation, {.inode = InodeId{mutation.sequence}}, 1);
  }
  void record_burst(ClientId client, std::uint64_t count, std::uint32_t epoch = 1) {
    for (std::uint64_t sequence = 1; sequence <= count; ++sequence)
      record_result(make_mutation(sequence, 1, epoch, client));
  }

  /// Returns the live table, and the one that a new authority would read from the store.
  std::vector<ResultTable> get_tables() {
    shard.write_checkpoint();
    ResultTable restored{shard.state, options};
    std::size_t stored_row_count = 0;
    for (const auto& [key, value] : shard.disk.shards[ShardId{}].pairs) {
      if (key.starts_with(make_key(RowKind::result))) ++stored_row_count;
      if (!key.starts_with(make_key(RowKind::result_sources))) restored.restore_row(key, value);
    }
    EXPECT_EQ(live_table.get_row_count(), stored_row_count);
    EXPECT_EQ(restored.get_row_count(), stored_row_count);
    return {live_table, restored};
  }

  void release_results(const ResultRelease& release) {
    while (live_table.release_results(ClientId{1}, release, slice_row_count) == slice_row_count) {
    }
  }

  void sweep_clients(std::uint32_t current_epoch) {
    for (bool is_needed = true; is_needed; is_needed = live_table.lower_eviction_age()) {
      for (std::size_t remaining_count = live_table.get_cycle_length(); remaining_count != 0;) {
        const ResultTable::SweepCounts counts = live_table.sweep_clients(current_epoch, slice_row_count);
        EXPECT_LE(counts.erased_row_count, slice_row_count);
        EXPECT_LE(counts.visited_client_count, slice_row_count);
        remaining_count -= std::min(remaining_count, counts.visited_client_count);
      }
    }
  }

  ManualScheduler scheduler;
  TestState shard{scheduler};
  ResultTable live_table{shard.state, options};
  ResultSources sources{ShardId{}, shard.state, live_table, options};
};

TEST_F(ResultTableTest, AResultAnswersOnlyItsClientAndSequence) {
  record_result(make_mutation(2));
  EXPECT_EQ(look_up(live_table, make_mutation(2)), Lookup::recorded);
  EXPECT_EQ(look_up(live_table, make_mutation(1)), Lookup::executable);
  EXPECT_EQ(look_up(live_table, make_mutation(2, 1, 1, ClientId{2})), Lookup::executable);
}

TEST_F(ResultTableTest, TheFloorNeverFallsAndErasesTheRowsBelowIt) {
  record_result(make_mutation(1));
  record_result(make_mutation(5, 3));
  record_result(make_mutation(4, 1));
  for (ResultTable& table : get_tables()) {
    EXPECT_EQ(look_up(table, make_mutation(1)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(2)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(3)), Lookup::executable);
    EXPECT_EQ(look_up(table, make_mutation(4)), Lookup::recorded);
    EXPECT_EQ(table.get_row_count(), 2);
  }
}

TEST_F(ResultTableTest, AFloorThatNeverRisesKeepsABoundedNumberOfResults) {
  record_burst(ClientId{1}, options.max_client_row_count + 2, 7);
  for (ResultTable& table : get_tables()) {
    EXPECT_EQ(look_up(table, make_mutation(2)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(3)), Lookup::recorded);
    EXPECT_EQ(table.make_source(ShardId{}).latest_epoch, 7U);
    EXPECT_EQ(table.get_row_count(), options.max_client_row_count);
  }
}

TEST_F(ResultTableTest, AFloorThatTrailsByManyResultsKeepsExactlyThose) {
  constexpr std::uint64_t distance = 100;
  for (std::uint64_t sequence = 1; sequence <= 1030; ++sequence)
    record_result(make_mutation(sequence, std::max(sequence, distance) - distance + 1));
  for (ResultTable& table : get_tables()) {
    EXPECT_EQ(look_up(table, make_mutation(930)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(931)), Lookup::recorded);
    EXPECT_EQ(table.get_row_count(), distance);
  }
}

TEST_F(ResultTableTest, ARetainedSequenceRetainsNoLaterResult) {
  record_result(make_mutation(1));
  for (std::uint64_t sequence = 3; sequence <= 2000; ++sequence) {
    Mutation mutation = make_mutation(sequence, sequence);
    mutation.retained_sequences = {{1, 3}};
    record_result(mutation);
  }
  for (ResultTable& table : get_tables()) {
    EXPECT_EQ(look_up(table, make_mutation(1)), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(2)), Lookup::executable);
    EXPECT_EQ(look_up(table, make_mutation(3)), Lookup::expired);
    EXPECT_EQ(table.get_row_count(), 3);
  }
  record_result(make_mutation(2001, 2001));
  for (ResultTable& table : get_tables()) EXPECT_EQ(look_up(table, make_mutation(2)), Lookup::expired);
}

TEST_F(ResultTableTest, AnExpiredClientsRequestsAreNeverExecutedAgain) {
  const Mutation idle = make_mutation(1, 1, 3);
  const Mutation active = make_mutation(1, 1, 3, ClientId{2});
  for (const Mutation& mutation : {idle, active, make_mutation(2, 1, 18, ClientId{2})})
    record_result(mutation);
  sweep_clients(18);
  EXPECT_EQ(look_up(live_table, idle), Lookup::recorded);
  sweep_clients(19);
  for (ResultTable& table : get_tables()) {
    EXPECT_EQ(look_up(table, idle), Lookup::expired);
    EXPECT_EQ(look_up(table, active), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(2, 1, 4)), Lookup::executable);
    EXPECT_EQ(table.get_row_count(), 2);
  }
}

TEST_F(ResultTableTest, NoSliceOfAnExpiryMakesAMutationExecutable) {
  record_burst(ClientId{1}, 100);
  while (live_table.get_row_count() != 0) {
    live_table.sweep_clients(100, slice_row_count);
    for (ResultTable& table : get_tables()) {
      for (std::uint64_t sequence = 1; sequence <= 100; ++sequence)
        ASSERT_NE(look_up(table, make_mutation(sequence)), Lookup::executable);
    }
  }
}

TEST_F(ResultTableTest, AFinalReleaseErasesEveryRowAndKeepsTheEpoch) {
  record_burst(ClientId{1}, 100, 90);
  EXPECT_TRUE(live_table.store_epoch(90));
  release_results({101, {}, true});
  for (const ResultTable& table : get_tables()) {
    EXPECT_EQ(table.get_row_count(), 0);
    EXPECT_EQ(table.get_min_request_epoch(), 90);
  }
}

// tests/reproductions/future_epoch_expires_results.py
TEST_F(ResultTableTest, TheEpochOfAClientDoesNotRaiseThatOfTheCluster) {
  EXPECT_TRUE(live_table.store_epoch(1000));
  EXPECT_FALSE(live_table.store_epoch(1000 + epoch_storage_interval - 1));
  record_burst(ClientId{1}, 2, 1000 + max_epoch_lead);
  for (const ResultTable& table : get_tables()) EXPECT_EQ(table.get_min_request_epoch(), 1000);
  release_results({3, {}, true});
  for (const ResultTable& table : get_tables()) EXPECT_EQ(table.get_min_request_epoch(), 1000);
}

TEST_F(ResultTableTest, WithoutAStoredEpochTheClusterResumesNearTheLatestResult) {
  record_burst(ClientId{1}, 2, 5000);
  for (const ResultTable& table : get_tables())
    EXPECT_EQ(table.get_min_request_epoch(), 5000 - max_epoch_lead);
}

TEST_F(ResultTableTest, AFinalReleaseAfterAResendKeepsTheFloor) {
  record_burst(ClientId{1}, 100);
  EXPECT_EQ(look_up(live_table, mark_resent(make_mutation(7))), Lookup::recorded);
  release_results({101, {}, true});
  for (ResultTable& table : get_tables()) {
    // The restored table does not know of the resend.
    EXPECT_EQ(table.release_results(ClientId{1}, {101, {}, true}, slice_row_count), 0);
    EXPECT_EQ(table.get_row_count(), 1);
    EXPECT_EQ(look_up(table, make_mutation(7)), Lookup::expired);
  }
}

TEST_F(ResultTableTest, TheRowLimitEvictsTheOldestBurstsAndSparesSmallClients) {
  record_burst(ClientId{1}, 2, 1);
  record_burst(ClientId{2}, 500, 2);
  record_burst(ClientId{3}, 500, 9);
  sweep_clients(12);
  for (ResultTable& table : get_tables()) {
    EXPECT_LE(table.get_row_count(), options.max_row_count);
    EXPECT_EQ(look_up(table, make_mutation(1, 1, 1, ClientId{1})), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(3, 1, 1, ClientId{1})), Lookup::executable);
    EXPECT_EQ(look_up(table, make_mutation(1, 1, 2, ClientId{2})), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(1, 1, 9, ClientId{3})), Lookup::recorded);
  }
}

TEST_F(ResultTableTest, AFullTableRefusesOnlyClientsAboveTheirShare) {
  for (std::uint64_t client = 1; client <= 4; ++client) record_burst(ClientId{client}, 500);
  EXPECT_FALSE(live_table.has_capacity(ClientId{1}));
  EXPECT_TRUE(live_table.has_capacity(ClientId{5}));
  sweep_clients(1 + options.min_idle_epoch_count);
  EXPECT_TRUE(live_table.has_capacity(ClientId{1}));
}

TEST_F(ResultTableTest, TheRowLimitBoundsTheNumberOfClients) {
  for (std::uint64_t client = 1; client <= 2000; ++client) record_burst(ClientId{client}, 1);
  EXPECT_FALSE(live_table.has_capacity(ClientId{2001}));
  sweep_clients(1 + options.min_idle_epoch_count);
  for (ResultTable& table : get_tables()) {
    EXPECT_LE(table.get_row_count(), options.max_row_count);
    EXPECT_EQ(look_up(table, make_mutation(1)), Lookup::expired);
  }
}

TEST_F(ResultTableTest, InstallingAPreparedHandoverIsIdempotent) {
  record_result(make_mutation(6, 4));
  for (int repetition = 0; repetition < 2; ++repetition) {
    live_table.install_record({ClientId{1}, 5, {2, 1, directory, {.inode = InodeId{5}}}});
    live_table.install_record({ClientId{2}, 0, {8, 1}});
  }
  for (ResultTable& table : get_tables()) {
    EXPECT_EQ(look_up(table, make_mutation(3)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(5)), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(6)), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(7, 1, 1, ClientId{2})), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(9, 8, 1, ClientId{2})), Lookup::executable);
  }
}

TEST_F(ResultTableTest, AMutationAsksOnlySourcesThatMayHaveExecutedACopy) {
  sources.add_sources({directory, {{ShardId{0}, 9, 9}, {ShardId{1}, 5, 2}, {ShardId{2}, 7, 0}}});
  const auto select_shards = [&](const Mutation& mutation) { return sources.select_shards(mutation).shards; };
  EXPECT_EQ(select_shards(make_mutation(1, 1, 2)), std::vector{ShardId{1}});
  EXPECT_TRUE(select_shards(make_mutation(1, 1, 3)).empty());
  EXPECT_EQ(select_shards(mark_resent(make_mutation(1, 1, 5))), (std::vector{ShardId{1}, ShardId{2}}));
  EXPECT_EQ(select_shards(mark_resent(make_mutation(1, 1, 6))), std::vector{ShardId{2}});
  EXPECT_TRUE(select_shards(mark_resent(make_mutation(1, 1, 8))).empty());

  const std::uint64_t version = sources.select_shards(make_mutation(1)).version;
  sources.add_sources({directory, {{ShardId{1}, 5, 2}}});
  EXPECT_NE(sources.select_shards(make_mutation(1)).version, version);
}

TEST_F(ResultTableTest, AMovePassesOnOneSourceForEachShard) {
  record_burst(ClientId{1}, 500, 4);
  record_result(mark_resent(make_mutation(1, 1, 3, ClientId{2})));
  sources.add_sources({directory, {{ShardId{2}, 2, 1}}});
  EXPECT_EQ(encode(sources.list_for_move(directory)),
            encode(std::vector<ResultSource>{{ShardId{0}, 4, 3}, {ShardId{2}, 2, 1}}));
}

TEST_F(ResultTableTest, ExpiredSourcesRaiseTheExpiredEpochWhichAMovePassesOn) {
  sources.add_sources({directory, {{ShardId{1}, 3, 0}}});
  EXPECT_EQ(sources.expire_sources(18, slice_row_count), 0);
  EXPECT_EQ(sources.expire_sources(19, slice_row_count), 1);
  for (ResultTable& table : get_tables()) EXPECT_EQ(look_up(table, make_mutation(1, 1, 3)), Lookup::expired);
  EXPECT_EQ(encode(sources.list_for_move(directory)), encode(std::vector<ResultSource>{{ShardId{0}, 3, 3}}));
}

TEST(SequenceSetTest, AnIntersectionContainsExactlyTheCommonSequences) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw_set = [&] {
    SequenceSet set;
    for (std::uint64_t count = random() % 4; count != 0; --count) {
      const std::uint64_t begin = set.floor + (random() % 4);
      set.floor = begin + 1 + (random() % 4);
      set.ranges.push_back({begin, set.floor});
    }
    set.floor += random() % 4;
    return set;
  };
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const SequenceSet left = draw_set();
    const SequenceSet right = draw_set();
    SequenceSet intersection = left;
    const bool is_changed = intersection.intersect_with(right.floor, right.ranges);
    ASSERT_EQ(is_changed, intersection.ranges != left.ranges);
    for (std::uint64_t sequence = 0; sequence < 30; ++sequence)
      ASSERT_EQ(intersection.contains(sequence), left.contains(sequence) && right.contains(sequence));
  }
}

}  // namespace
}  // namespace fieldlock
