#include "server/replication/raft/raft_log.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

RaftLog make_log(std::size_t entry_count) {
  RaftLog log;
  for (std::size_t index = 0; index < entry_count; ++index) log.append({Term{1}, share_bytes("abcd")});
  return log;
}

TEST(RaftLogTest, CompactionKeepsPositionsAndSizes) {
  RaftLog log = make_log(5);
  log.compact_through(3);
  EXPECT_TRUE(log.contains({Term{1}, 3}));
  EXPECT_FALSE(log.contains({Term{1}, 2}));
  EXPECT_FALSE(log.contains({Term{2}, 4}));
  EXPECT_EQ(log.get_last_index(), 5);
  EXPECT_EQ(log.get_byte_count(0, 5), 2 * (4 + RaftLog::entry_overhead_bytes));
}

TEST(RaftLogTest, SyncInFlightDoesNotCoverReplacedEntries) {
  RaftLog log = make_log(3);
  log.begin_sync();
  EXPECT_FALSE(log.needs_sync());
  log.truncate_after(1);
  log.append({Term{2}, share_bytes("")});
  log.finish_sync();
  EXPECT_EQ(log.get_durable_index(), 1);
  EXPECT_TRUE(log.needs_sync());
}

}  // namespace
}  // namespace fieldlock
