#include "server/namespace/result_table.h"

#include <gtest/gtest.h>

#include "server/namespace/rows.h"
#include "server/namespace/state/row_batch.h"
#include "unit/state/test_state.h"

namespace fieldlock {
namespace {

constexpr InodeId directory{10};
constexpr InodeId other_directory{11};

enum class Lookup : std::uint8_t { executable, recorded, expired };

Mutation make_mutation(std::uint64_t sequence, std::uint64_t sequence_floor = 1, std::uint32_t epoch = 1,
                       ClientId client = ClientId{1}, InodeId parent = directory) {
  return {.client = client,
          .sequence = sequence,
          .sequence_floor = sequence_floor,
          .epoch = epoch,
          .target = {parent, "name"}};
}

/// The result identifies the sequence.
void record_result(ResultTable& table, const Mutation& mutation) {
  table.record(mutation, {.inode = InodeId{mutation.sequence}});
}

Lookup look_up(const ResultTable& table, const Mutation& mutation) {
  const std::optional<MutationResult> result = table.find(mutation);
  if (!result) return Lookup::executable;
  if (result->outcome == MutationOutcome::expired) return Lookup::expired;
  EXPECT_EQ(result->inode, InodeId{mutation.sequence});
  return Lookup::recorded;
}

class ResultTableTest : public testing::Test {
 protected:
  /// Returns the table that a new authority would read from the store of `shard`.
  static ResultTable restore_table(TestState& shard) {
    shard.write_checkpoint();
    ResultTable table{shard.state};
    for (const auto& [key, value] : shard.disk.shards[ShardId{}].pairs) {
      if (key == make_key(RowKind::expired_epoch)) {
        table.restore_expired_epoch(decode_row<std::uint32_t>(value));
      } else {
        table.restore_result(key, value);
      }
    }
    return table;
  }

  ManualScheduler scheduler;
  TestState source_shard{scheduler};
  TestState destination_shard{scheduler};
  ResultTable source{source_shard.state};
  ResultTable destination{destination_shard.state};
};

TEST_F(ResultTableTest, AResultAnswersOnlyItsClientAndSequence) {
  record_result(source, make_mutation(2));
  EXPECT_EQ(look_up(source, make_mutation(2)), Lookup::recorded);
  EXPECT_EQ(look_up(source, make_mutation(1)), Lookup::executable);
  EXPECT_EQ(look_up(source, make_mutation(2, 1, 1, ClientId{2})), Lookup::executable);
}

TEST_F(ResultTableTest, TheFloorNeverFallsAndErasesTheRowsBelowIt) {
  record_result(source, make_mutation(1));
  record_result(source, make_mutation(5, 3));
  record_result(source, make_mutation(4, 1));
  for (const ResultTable& table : {source, restore_table(source_shard)}) {
    EXPECT_EQ(look_up(table, make_mutation(1)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(2)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(3)), Lookup::executable);
    EXPECT_EQ(look_up(table, make_mutation(4)), Lookup::recorded);
  }
  EXPECT_EQ(source_shard.disk.shards[ShardId{}].pairs.size(), 2);
}

TEST_F(ResultTableTest, AFloorThatNeverRisesKeepsABoundedNumberOfResults) {
  for (std::uint64_t sequence = 1; sequence <= ResultTable::max_client_row_count + 2; ++sequence)
    record_result(source, make_mutation(sequence, 1, 7));
  destination.install(source.collect(directory, false));
  for (const ResultTable& table : {source, restore_table(source_shard), destination}) {
    EXPECT_EQ(look_up(table, make_mutation(2)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(3)), Lookup::recorded);
    EXPECT_EQ(table.get_latest_epoch(), 7U);
  }
  EXPECT_EQ(source_shard.disk.shards[ShardId{}].pairs.size(), ResultTable::max_client_row_count);
}

TEST_F(ResultTableTest, AFloorThatTrailsByManyResultsKeepsExactlyThose) {
  constexpr std::uint64_t distance = 100;
  for (std::uint64_t sequence = 1; sequence <= 1030; ++sequence)
    record_result(source, make_mutation(sequence, std::max(sequence, distance) - distance + 1));
  EXPECT_EQ(source.collect(directory, false).records.size(), distance);
  for (const ResultTable& table : {source, restore_table(source_shard)}) {
    EXPECT_EQ(look_up(table, make_mutation(930)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(931)), Lookup::recorded);
  }
  EXPECT_EQ(source_shard.disk.shards[ShardId{}].pairs.size(), distance);
}

TEST_F(ResultTableTest, AnExpiredClientsRequestsAreNeverExecutedAgain) {
  const Mutation idle = make_mutation(1, 1, 3);
  const Mutation active = make_mutation(1, 1, 3, ClientId{2});
  for (const Mutation& mutation : {idle, active, make_mutation(2, 1, 18, ClientId{2})})
    record_result(source, mutation);
  source.expire(18);
  EXPECT_EQ(look_up(source, idle), Lookup::recorded);
  source.expire(19);
  for (const ResultTable& table : {source, restore_table(source_shard)}) {
    EXPECT_EQ(look_up(table, idle), Lookup::expired);
    EXPECT_EQ(look_up(table, active), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(2, 1, 4)), Lookup::executable);
  }
}

TEST_F(ResultTableTest, AHandoverCarriesTheDirectorysResultsAndEveryFloor) {
  const Mutation unrelated = make_mutation(9, 8, 1, ClientId{2}, other_directory);
  record_result(source, make_mutation(5, 2));
  record_result(source, unrelated);
  record_result(destination, make_mutation(6, 4));
  destination.install(source.collect(directory, true));
  for (const ResultTable& table : {destination, restore_table(destination_shard)}) {
    EXPECT_EQ(look_up(table, make_mutation(3)), Lookup::expired);
    EXPECT_EQ(look_up(table, make_mutation(5)), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(6)), Lookup::recorded);
    EXPECT_EQ(look_up(table, make_mutation(7, 1, 1, ClientId{2})), Lookup::expired);
    EXPECT_EQ(look_up(table, unrelated), Lookup::executable);
  }
  EXPECT_EQ(source.collect(directory, false).records.size(), 1);
}

TEST_F(ResultTableTest, AHandoverCarriesTheExpiredEpoch) {
  record_result(source, make_mutation(1, 1, 3));
  source.expire(100);
  destination.install(source.collect(directory, true));
  EXPECT_EQ(look_up(restore_table(destination_shard), make_mutation(1, 1, 3)), Lookup::expired);
}

}  // namespace
}  // namespace fieldlock
