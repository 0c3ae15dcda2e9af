#include "server/replication/log_recovery.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

constexpr ShardId shard{1};

JournalRecord make_entry(LogIndex index, std::uint64_t term) {
  return EntryRecord{shard, index, Term{term}, share_bytes("payload")};
}

LogPosition recover_last_position(std::vector<JournalRecord> records, AppliedPosition position = {}) {
  return recover_raft_states({1, std::move(records)}, {{shard, position}})
      .states.at(shard)
      .log.get_last_position();
}

TEST(LogRecoveryTest, EntryOfAnotherTermTruncates) {
  EXPECT_EQ(recover_last_position({make_entry(1, 1), make_entry(2, 1), make_entry(3, 1), make_entry(2, 2)}),
            (LogPosition{Term{2}, 2}));
}

TEST(LogRecoveryTest, TornRewriteKeepsLaterEntries) {
  EXPECT_EQ(recover_last_position({make_entry(1, 1), make_entry(2, 1), make_entry(3, 1), make_entry(2, 1)}),
            (LogPosition{Term{1}, 3}));
}

TEST(LogRecoveryTest, RewriteSupersedesPartlyTrimmedRecords) {
  EXPECT_EQ(recover_last_position({make_entry(7, 1), make_entry(6, 1), make_entry(7, 1)}, {5, Term{1}}),
            (LogPosition{Term{1}, 7}));
}

TEST(LogRecoveryTest, EntriesThatDoNotContinueStoreAreDropped) {
  const LogPosition stored{Term{2}, 5};
  EXPECT_EQ(recover_last_position({make_entry(7, 2)}, {5, Term{2}}), stored);
  EXPECT_EQ(recover_last_position({make_entry(5, 1), make_entry(6, 2)}, {5, Term{2}}), stored);
  EXPECT_EQ(recover_last_position({make_entry(6, 1)}, {5, Term{2}}), stored);
  EXPECT_EQ(recover_last_position({make_entry(6, 2), ResetRecord{shard}}, {5, Term{2}}), stored);
}

TEST(LogRecoveryTest, LatestVoteSurvivesReset) {
  const auto states = recover_raft_states({1,
                                           {VoteRecord{shard, Term{3}, ServerId{1}},
                                            VoteRecord{shard, Term{4}, ServerId{2}}, ResetRecord{shard}}},
                                          {})
                          .states;
  EXPECT_EQ(states.at(shard).term, Term{4});
  EXPECT_EQ(states.at(shard).voted_for, ServerId{2});
}

TEST(LogRecoveryTest, ReportsEntriesFromAnotherInstantThanTheStore) {
  const auto is_mismatched = [](std::vector<JournalRecord> records) {
    return !recover_raft_states({1, std::move(records)}, {{shard, {5, Term{2}}}}).mismatched_shards.empty();
  };
  EXPECT_TRUE(is_mismatched({make_entry(4, 2)}));
  EXPECT_TRUE(is_mismatched({make_entry(5, 1)}));
  EXPECT_TRUE(is_mismatched({make_entry(5, 3), make_entry(6, 3)}));
  EXPECT_TRUE(is_mismatched({make_entry(7, 2)}));
  EXPECT_FALSE(is_mismatched({}));
  EXPECT_FALSE(is_mismatched({make_entry(4, 2), make_entry(5, 2)}));
  EXPECT_FALSE(is_mismatched({make_entry(6, 2)}));
}

}  // namespace
}  // namespace fieldlock
