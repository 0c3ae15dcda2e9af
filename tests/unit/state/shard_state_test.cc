#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <ranges>

#include "server/namespace/state/row_batch.h"
#include "server/storage/change_batch.h"
#include "unit/state/test_state.h"

namespace fieldlock {
namespace {

using Rows = std::map<std::string, std::string>;

class ShardStateTest : public testing::Test {
 protected:
  /// Reads the keys that start with 'E', in pages of `limit` rows.
  Rows scan_pages(std::size_t limit) {
    Rows rows;
    for (std::string begin = "E";;) {
      const StartedTask scan{state.scan(begin, "F", limit)};
      scheduler.advance(10ms);
      const ScanPage& page = scan.get_result();
      EXPECT_LE(page.rows.size(), limit);
      for (const auto& [key, value] : page.rows) {
        EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key) << key;
        rows.emplace(key, value);
      }
      if (!page.resume_after) return rows;
      begin = *page.resume_after + '\0';
    }
  }

  /// Makes every row old enough for eviction, and evicts with a budget for all of them.
  void evict_rows() {
    scheduler.advance(1s);
    shard.set_needs_io(false);
    for (int count = 0; count < 50; ++count)
      ASSERT_NE(state.find("Z" + std::to_string(++filler_count)), nullptr);
    state.flush();
  }

  bool is_cached(std::string_view key) {
    shard.set_needs_io(true);
    const bool is_found = state.find(key) != nullptr;
    shard.set_needs_io(false);
    return is_found;
  }

  ManualScheduler scheduler;
  TestState shard{scheduler, 0};
  ShardState& state = shard.state;
  int filler_count = 0;
};

TEST_F(ShardStateTest, NoStoreReadCompletesOnceTheTermHasEnded) {
  const StartedTask load{state.load({"Ea"})};
  const StartedTask scan{state.scan("E", "F", 10)};
  shard.log.is_term_over = true;
  scheduler.advance(1s);
  EXPECT_FALSE(load.is_finished());
  EXPECT_FALSE(scan.is_finished());
  EXPECT_EQ(state.find("Ea"), nullptr);
}

TEST_F(ShardStateTest, AnEntryHoldsTheLastWriteOfEachKey) {
  state.write("b", "1");
  state.write("b", "2");
  state.write("a", "3", true);
  state.write("temporary", "4", true);
  state.write("temporary", std::nullopt);
  state.write("c", std::nullopt);
  shard.commit();

  using Changes = std::vector<std::tuple<ChangeKind, std::string, std::string>>;
  Changes changes;
  ASSERT_EQ(shard.log.payloads.size(), 1);
  ASSERT_TRUE(for_each_change(*shard.log.payloads.front(), [&](const Change& change) {
    changes.emplace_back(change.kind, change.key, change.value);
  }));
  EXPECT_EQ(
      changes,
      (Changes{{ChangeKind::insert, "a", "3"}, {ChangeKind::put, "b", "2"}, {ChangeKind::erase, "c", ""}}));
}

TEST_F(ShardStateTest, UnreadRowsCoalesceWithinAnEntry) {
  state.write("u-replaced", std::nullopt);
  state.write("u-replaced", "1", true);
  state.write("u-temporary", "2", true);
  state.write("u-temporary", std::nullopt);
  shard.commit();

  std::vector<std::tuple<ChangeKind, std::string, std::string>> changes;
  ASSERT_TRUE(for_each_change(*shard.log.payloads.front(), [&](const Change& change) {
    changes.emplace_back(change.kind, change.key, change.value);
  }));
  EXPECT_EQ(changes, (decltype(changes){{ChangeKind::put, "u-replaced", "1"}}));
}

TEST(ShardStateChunkTest, ReadsAndScansMatchAModelWhileChunksAreEvicted) {
  ManualScheduler scheduler;
  TestState shard{scheduler, 20'000};
  std::mt19937 random{2};
  Rows expected;
  for (int round = 0; round < 400; ++round) {
    for (int count = 0; count < 40; ++count) {
      const std::string key = "E" + std::to_string(random() % 500);
      const RowValue value = shard.state.find(key)->get_value();
      ASSERT_EQ(value, expected.contains(key) ? RowValue{expected[key]} : std::nullopt) << "round " << round;
      if (random() % 3 == 0) {
        shard.state.write(key, std::nullopt);
        expected.erase(key);
      } else {
        const std::size_t size = random() % 300 == 0 ? RowLog::max_chunk_bytes : random() % 3;
        shard.state.write(key, expected[key] = std::string(size, 'x') + std::to_string(random() % 10));
      }
    }
    if (random() % 2 == 0) shard.commit();
    if (random() % 4 == 0) shard.write_checkpoint();
    scheduler.advance(60ms);
    shard.state.flush();
    if (random() % 3 != 0) continue;
    const StartedTask scan{shard.state.scan_all("E", "F")};
    scheduler.advance(10ms);
    Rows rows;
    for (const auto& [key, value] : scan.get_result()) rows.emplace(key, value);
    ASSERT_TRUE(rows == expected) << "round " << round;
  }
}

TEST(RowCacheTest, TheIndexShrinksWhenOtherCachesTakeTheMemory) {
  constexpr std::size_t max_bytes = std::size_t{2} << 20U;
  constexpr int row_count = 60'000;
  const auto usage = std::make_shared<RowCacheUsage>();
  std::deque<RowCache> caches;
  for (int index = 0; index < 16; ++index) caches.emplace_back(max_bytes, usage);
  const auto count_slots = [&] {
    std::size_t slot_count = 0;
    for (const RowCache& cache : caches) slot_count += cache.get_slot_capacity();
    return slot_count;
  };
  std::size_t first_slot_count = 0;
  TimePoint time;
  for (RowCache& busy_cache : caches) {
    time += 1s;  // Only the rows of the other caches are old enough for eviction.
    for (int index = 0; index < row_count; ++index) {
      busy_cache.insert_stored(std::to_string(index), "value", time);
      if (index % 100 != 0) continue;
      for (RowCache& cache : caches) cache.evict(0, time);
    }
    if (first_slot_count == 0) first_slot_count = count_slots();
  }
  // An index shrinks at half of its rows, and capacities are powers of two.
  EXPECT_LE(count_slots(), 3 * first_slot_count);
  for (const RowCache& cache : caches) EXPECT_NE(cache.find(std::to_string(row_count - 1)), nullptr);
}

TEST(RowCacheTest, ACacheUsesTheSharedMemoryUntilAnotherNeedsItsShare) {
  constexpr std::size_t max_bytes = std::size_t{1} << 20U;
  const auto usage = std::make_shared<RowCacheUsage>();
  TimePoint time;
  const auto fill_cache = [&](RowCache& cache) {
    for (int number = 0; number < 4000; ++number) {
      cache.insert_stored(std::to_string(number), std::string(1000, 'x'), time);
      cache.evict(0, time += 1s);
    }
  };
  const auto count_rows = [](const RowCache& cache) {
    return std::ranges::count_if(std::views::iota(0, 4000),
                                 [&](int number) { return cache.find(std::to_string(number)) != nullptr; });
  };
  RowCache first{max_bytes, usage};
  std::optional<RowCache> second{std::in_place, max_bytes, usage};
  fill_cache(first);
  EXPECT_GT(count_rows(first), 1000);
  EXPECT_LE(usage->byte_count, max_bytes);

  fill_cache(*second);
  first.evict(0, time);
  EXPECT_GE(count_rows(*second), 250);
  EXPECT_LE(usage->byte_count, max_bytes);

  second.reset();
  fill_cache(first);
  EXPECT_GT(count_rows(first), 1000);
}

TEST_F(ShardStateTest, OverwrittenVersionsOfARowCountTowardACheckpoint) {
  state.write("a", std::string(10'000, 'v'));
  shard.commit();
  EXPECT_EQ(shard.log.excess_bytes, 0);
  for (std::size_t size = 10'000; size < 10'100; ++size) state.write("a", std::string(size, 'v'));
  shard.commit();
  EXPECT_GE(shard.log.payloads.back()->size() + shard.log.excess_bytes, 100 * 10'000 / 8);
}

TEST_F(ShardStateTest, AWriteWithoutAWaiterIsProposedAfterADelay) {
  state.write("a", "1");
  state.flush();
  EXPECT_EQ(shard.log.get_last_index(), 0);
  scheduler.advance(1s);
  state.flush();
  EXPECT_EQ(shard.log.get_last_index(), 1);
}

TEST_F(ShardStateTest, StateIsReadableAfterItsCommitAndUnderALease) {
  state.write("a", "1");
  shard.log.has_lease = false;
  const StartedTask read{state.wait_until_readable(state.find("a")->get_index())};
  shard.commit();
  EXPECT_FALSE(read.is_finished());
  shard.log.has_lease = true;
  state.write("a", "2");
  const StartedTask later_read{state.wait_until_readable(state.find("a")->get_index())};
  state.handle_progress();
  scheduler.advance();
  EXPECT_TRUE(read.is_finished());
  EXPECT_FALSE(later_read.is_finished());
}

TEST_F(ShardStateTest, ScansMergeTheOverlayWithTheStoreForEveryPageSize) {
  std::mt19937 random{1};
  Rows expected;
  for (int round = 0; round < 12; ++round) {
    for (int count = 0; count < 15; ++count) {
      const std::string key = "E" + std::to_string(random() % 30);
      if (random() % 2 == 0) {
        state.write(key, expected[key] = std::to_string(random()));
      } else {
        state.write(key, std::nullopt);
        expected.erase(key);
      }
    }
    if (round % 3 == 1) shard.commit();
    if (round % 3 == 2) shard.write_checkpoint();
    evict_rows();
    for (const std::size_t limit : {1U, 2U, 7U, 100U})
      ASSERT_EQ(scan_pages(limit), expected) << "round " << round << ", limit " << limit;
  }
}

TEST_F(ShardStateTest, AScanOrdersRowsInSmallSlicesThatOutpaceWrites) {
  int row_count = 0;
  const auto write_rows = [&](int count) {
    for (int index = 0; index < count; ++index) state.write("Ea" + std::to_string(++row_count), "1");
  };
  write_rows(12'800);
  const StartedTask scan{state.scan("Eb", "F", 10)};
  int iteration_count = 0;
  for (; !scan.is_finished() && iteration_count < 300; ++iteration_count) {
    write_rows(1000);
    scheduler.set_time(scheduler.get_time() + 1ms, 0);
    scheduler.run_ready();
    scheduler.run_queued_work();
  }
  EXPECT_TRUE(scan.is_finished());
  EXPECT_GE(iteration_count, 100);
}

TEST_F(ShardStateTest, OnlyCheckpointedRowsAreEvicted) {
  state.write("checkpointed", "1");
  shard.write_checkpoint();
  state.write("committed", "2");
  shard.commit();
  state.write("pending", "3");
  evict_rows();
  EXPECT_FALSE(is_cached("checkpointed"));
  EXPECT_TRUE(is_cached("committed"));
  EXPECT_TRUE(is_cached("pending"));
  EXPECT_EQ(state.find("checkpointed")->get_value(), "1");
}

TEST_F(ShardStateTest, AStoreReadInFlightKeepsNewerRowsCached) {
  shard.store.get_device().stall(10s);
  const StartedTask load{state.load({"a"})};
  state.write("a", "new");
  shard.commit();
  shard.log.checkpoint_index = shard.log.commit_index;
  evict_rows();
  scheduler.advance(10s);
  ASSERT_TRUE(load.is_finished());
  EXPECT_EQ(state.find("a")->get_value(), "new");
}

Task<> collect_row(Rows* rows, KeyValue row) {
  EXPECT_TRUE(rows->empty() || rows->rbegin()->first < row.key);
  rows->emplace(std::move(row.key), std::move(row.value));
  co_return;
}

// tests/reproductions/large_handover_blocks_upgrade.py
TEST_F(ShardStateTest, ThePagesOfARecoveryGrowWithTheRowCount) {
  constexpr int row_count = 200'000;
  auto& pairs = shard.disk.shards[ShardId{}].pairs;
  for (int index = 0; index < row_count; ++index) pairs.emplace("u" + std::to_string(index), "");
  Rows rows;
  const StartedTask replay{state.replay_log("u", std::bind_front(collect_row, &rows))};
  while (!replay.is_finished()) scheduler.advance(1ms);
  EXPECT_EQ(rows.size(), row_count);
  // Pages of 4,096 rows would take 49 scans.
  EXPECT_LE(shard.store.get_scan_count(), 17);
}

TEST_F(ShardStateTest, ANewLeaderVisitsRowsOfSeveralPagesOnce) {
  Rows expected;
  const auto make_test_key = [](int index) { return "u" + std::to_string(index); };
  for (int index = 0; index < 20'000; index += 2)
    state.write(make_test_key(index), expected[make_test_key(index)] = "stored");
  shard.write_checkpoint();
  for (int index = 0; index < 20'000; index += 3)
    state.write(make_test_key(index), expected[make_test_key(index)] = "logged");
  for (int index = 0; index < 20'000; index += 5) {
    state.write(make_test_key(index), std::nullopt);
    expected.erase(make_test_key(index));
  }
  shard.commit();

  ShardState successor{scheduler, shard.store, ShardId{}, shard.log, {.unread_prefixes = "u"}};
  Rows rows;
  const StartedTask replay{successor.replay_log("u", std::bind_front(collect_row, &rows))};
  while (!replay.is_finished()) scheduler.advance(1ms);
  EXPECT_EQ(rows, expected);
}

TEST_F(ShardStateTest, ANewLeaderReplaysTheLogOverTheStore) {
  state.write("erased", "1");
  state.write("kept", "2");
  shard.write_checkpoint();
  state.write("erased", std::nullopt);
  state.write("logged", "3");
  shard.commit();

  ShardState successor{scheduler, shard.store, ShardId{}, shard.log, {}};
  Rows rows;
  const StartedTask replay{successor.replay_log("e", std::bind_front(collect_row, &rows))};
  scheduler.advance(10ms);
  EXPECT_EQ(rows, (Rows{{"kept", "2"}, {"logged", "3"}}));
  EXPECT_EQ(successor.find("erased")->get_value(), std::nullopt);
  EXPECT_EQ(successor.find("logged")->get_value(), "3");
}

TEST_F(ShardStateTest, ANewLeadersScanIncludesTheReplayedLog) {
  state.write("E-erased", "1");
  state.write("E-kept", "2");
  shard.write_checkpoint();
  state.write("E-erased", std::nullopt);
  state.write("E-logged", "3");
  shard.commit();

  ShardState successor{scheduler, shard.store, ShardId{}, shard.log, {.scanned_prefixes = "E"}};
  Rows recovered_rows;
  const StartedTask replay{successor.replay_log("e", std::bind_front(collect_row, &recovered_rows))};
  scheduler.advance(10ms);
  ASSERT_TRUE(replay.is_finished());
  const StartedTask scan{successor.scan_all("E", "F")};
  scheduler.advance(10ms);
  Rows rows;
  for (const auto& [key, value] : scan.get_result()) rows.emplace(key, value);
  EXPECT_EQ(rows, (Rows{{"E-kept", "2"}, {"E-logged", "3"}}));
}

TEST_F(ShardStateTest, ABatchSeesItsOwnWritesAndTracksTheEntriesThatItRead) {
  state.write("a", encode(std::uint32_t{1}));
  RowBatch batch{state};
  batch.put("b", std::uint32_t{2});
  EXPECT_EQ(batch.read<std::uint32_t>("b"), 2);
  EXPECT_EQ(batch.read_untracked<std::uint32_t>("a"), 1);
  EXPECT_EQ(batch.get_required_index(), 0);
  EXPECT_EQ(batch.read<std::uint32_t>("a"), 1);
  EXPECT_EQ(batch.get_required_index(), 1);
  EXPECT_EQ(state.find("b")->get_value(), std::nullopt);
  batch.apply();
  EXPECT_EQ(state.find("b")->get_value(), encode(std::uint32_t{2}));
}

TEST_F(ShardStateTest, ARowThatNeededIoStaysAbsentWithinItsBatch) {
  shard.disk.shards[ShardId{}].pairs["a"] = encode(std::uint32_t{1});
  RowBatch batch{state};
  shard.set_needs_io(true);
  EXPECT_EQ(batch.read<std::uint32_t>("a"), std::nullopt);
  shard.set_needs_io(false);
  EXPECT_EQ(batch.read<std::uint32_t>("a"), std::nullopt);
  EXPECT_FALSE(batch.is_complete());

  shard.set_needs_io(true);
  const StartedTask load{batch.load_missing_rows()};
  scheduler.advance(10ms);
  EXPECT_EQ(RowBatch{state}.read<std::uint32_t>("a"), 1);
}

}  // namespace
}  // namespace fieldlock
