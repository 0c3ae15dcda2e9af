#include "server/locking/issuer/scatter_lock_table.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fieldlock {
namespace {

class ScatterLockTableTest : public testing::Test {
 protected:
  static constexpr InodeId directory{1};

  /// Its file_count is the number of readers that had arrived at its start.
  Task<std::optional<DirstatGroup>> run_gather() {
    DirstatGroup statistics;
    statistics.file_count = reader_count;
    max_gather_count = std::max(max_gather_count, ++gather_count);
    co_await sleep_for(scheduler, gather_duration);
    --gather_count;
    co_return statistics;
  }

  Task<> run_reader() {
    const std::uint64_t number = ++reader_count;
    const TimePoint start_time = scheduler.get_time();
    const std::optional<DirstatGroup> statistics = co_await table.read_statistics(directory);
    EXPECT_GE(statistics.value_or(DirstatGroup{}).file_count, number);
    max_latency = std::max(max_latency, scheduler.get_time() - start_time);
  }

  /// Starts a reader in each of 200 ms, and waits for all.
  void run_readers() {
    for (int step = 0; step < 200 + (3 * gather_duration / 1ms); ++step) {
      if (step < 200) readers.spawn(run_reader());
      scheduler.set_time(scheduler.get_time() + 1ms, 0);
      scheduler.run_ready();
    }
    EXPECT_EQ(readers.get_task_count(), 0U);
    EXPECT_FALSE(table.is_gathering(directory));
  }

  Scheduler scheduler;
  Duration gather_duration{};
  Duration max_latency{};
  std::uint64_t reader_count = 0;
  int gather_count = 0;
  int max_gather_count = 0;
  ScatterLockTable table{scheduler, [this](InodeId /*directory*/) { return run_gather(); }};
  TaskScope readers;
};

TEST_F(ScatterLockTableTest, FastGathersDoNotOverlap) {
  gather_duration = 1ms;
  run_readers();
  EXPECT_EQ(max_gather_count, 1);
}

TEST_F(ScatterLockTableTest, AReaderWaitsForLittleMoreThanOneSlowGather) {
  gather_duration = 30ms;
  run_readers();
  EXPECT_LE(max_latency, 40ms);
}

TEST_F(ScatterLockTableTest, BlockedGathersAreBounded) {
  gather_duration = 150ms;
  run_readers();
  EXPECT_EQ(max_gather_count, ScatterLockTable::max_gather_count);
}

}  // namespace
}  // namespace fieldlock
