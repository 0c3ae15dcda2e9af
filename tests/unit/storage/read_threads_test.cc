#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "server/storage/read_timer.h"
#include "server/storage/worker_pool.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

TEST(WorkerPoolTest, AddsThreadsWhileAllAreBusy) {
  constexpr unsigned job_count = 16;
  std::latch all_running{job_count + 1};
  WorkerPool pool{"test", 1, ThreadRole::worker, job_count};
  for (unsigned count = 0; count < job_count; ++count) pool.submit([&] { all_running.arrive_and_wait(); });
  all_running.arrive_and_wait();
  EXPECT_TRUE(all_running.try_wait());
}

TEST(WorkerPoolTest, TakesItsQueuesInTurn) {
  std::latch all_submitted{1};
  std::latch all_done{4};
  std::string order;
  WorkerPool pool{"test", 1, ThreadRole::worker};
  pool.submit([&] { all_submitted.wait(); });
  for (const char name : {'a', 'a', 'a', 'b'}) {
    pool.submit(
        [&, name] {
          order += name;
          all_done.count_down();
        },
        name);
  }
  all_submitted.count_down();
  all_done.wait();
  EXPECT_EQ(order, "abaa");
}

TEST(ReadTimerTest, ReportsTheReadsInItsScopeOnceTheyEndAndWhileTheyLast) {
  ReadTimer timer;
  const auto read_slowly = [&] {
    const ReadTimer::TimedRead read;
    std::this_thread::sleep_for(5ms);
    return timer.take_latency();
  };
  EXPECT_EQ(read_slowly(), 0s);
  const ReadTimer::Scope scope{timer};
  EXPECT_GE(read_slowly(), 5ms);
  EXPECT_GE(timer.take_latency(), 5ms);
  EXPECT_EQ(timer.take_latency(), 0s);
}

class TombstoneTest : public StoreFixture {
 protected:
  /// Stores 60,000 keys, and erases all but every 10,000th.
  Pairs erase_most_keys() {
    Pairs pairs = make_pairs("key", 60'000);
    write_checkpoint({make_checkpoint(shard, 1, pairs)});
    ChangeBatchBuilder builder;
    std::size_t index = 0;
    std::erase_if(pairs, [&](const auto& pair) {
      if (index++ % 10'000 == 0) return false;
      builder.add({.kind = ChangeKind::erase, .key = pair.first});
      return true;
    });
    write_checkpoint({{.shard = shard, .position = {2, Term{1}}, .payloads = {builder.finish()}}});
    return pairs;
  }

  static constexpr ShardId shard{1};
};

TEST_F(TombstoneTest, AScanAcrossManyDeletedKeysReturnsEachPairOnce) {
  Pairs pairs = erase_most_keys();
  EXPECT_EQ(scan_pairs(shard), pairs);
  pairs.erase(std::next(pairs.begin(), 3), pairs.end());
  EXPECT_EQ(scan_pairs(shard, "", "\xFF", 3), pairs);
}

TEST_F(TombstoneTest, AScanYieldsItsThreadAndKeepsItsSnapshot) {
  const Pairs pairs = erase_most_keys();
  std::optional<std::vector<KeyValue>> result;
  get_store().scan(shard, "", "\xFF", SIZE_MAX,
                   [&](std::vector<KeyValue> found) { result = std::move(found); });
  Action continuation = wait_for_action();
  write_checkpoint({make_checkpoint(shard, 3, {{"later", "value"}})});
  std::size_t step_count = 1;
  for (continuation(); !result; ++step_count) wait_for_action()();
  EXPECT_GT(step_count, 10);
  EXPECT_EQ(result->size(), pairs.size());
}

}  // namespace
}  // namespace fieldlock
