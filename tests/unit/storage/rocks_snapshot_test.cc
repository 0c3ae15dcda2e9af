#include <gtest/gtest.h>
#include <rocksdb/listener.h>

#include <latch>
#include <set>

#include "common/base/codec.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/segment_cursor.h"
#include "server/storage/stored_shards.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

constexpr ShardId previous_shard{1};
constexpr ShardId shard{2};
constexpr ShardId next_shard{3};
constexpr std::uint64_t snapshot_id = 7;
constexpr std::size_t chunk_byte_count = 100;

Pairs make_old_pairs() { return {{"", "old"}, {"key1", "old"}, {"stale", "old"}}; }

std::size_t get_segment_index(std::string_view chunk) {
  ChunkHeader header;
  EXPECT_TRUE(Decoder{chunk}.read(header));
  return header.segment_index;
}

class RocksSnapshotTest : public StoreFixture {
 protected:
  void SetUp() override {
    StoreFixture::SetUp();
    write_checkpoint({make_checkpoint(previous_shard, 1, make_old_pairs()),
                      make_checkpoint(shard, 1, make_old_pairs()),
                      make_checkpoint(next_shard, 1, make_old_pairs())});
  }

  std::unique_ptr<SnapshotReader> open_reader(ShardId source) {
    return wait_for_result<std::unique_ptr<SnapshotReader>>(
        [&](auto on_open) { get_store().open_snapshot_reader(source, on_open); });
  }

  void write_chunk(SnapshotWriter& writer, const SharedBytes& chunk) {
    wait_for_completion([&](Action on_written) { writer.write_chunk(chunk, std::move(on_written)); });
  }

  /// Adds pairs to `shard` at index 8, and returns its state.
  Pairs extend_shard(int pair_count) {
    Pairs pairs = make_pairs("key", pair_count);
    write_checkpoint({make_checkpoint(shard, 8, pairs)});
    pairs.merge(make_old_pairs());
    return pairs;
  }

  SharedBytes read_chunk(SnapshotReader& reader) {
    return wait_for_result<SharedBytes>([&](auto on_read) { reader.read_chunk(chunk_byte_count, on_read); });
  }

  std::size_t count_segments(SnapshotWriter& writer) {
    return wait_for_result<std::size_t>([&](auto on_counted) { writer.count_segments(on_counted); });
  }

  /// Writes the first segment of the snapshot and one chunk of each other, and abandons the writer.
  void copy_first_segment(SnapshotReader& reader) {
    const auto writer = get_store().open_snapshot_writer(shard, snapshot_id);
    std::set<std::size_t> started_indexes;
    for (SharedBytes chunk = read_chunk(reader); !chunk->empty(); chunk = read_chunk(reader)) {
      const std::size_t index = get_segment_index(*chunk);
      if (started_indexes.insert(index).second || index == 0) write_chunk(*writer, chunk);
    }
    EXPECT_GT(started_indexes.size(), max_concurrent_segment_count);
  }

  /// Installs the rest of the snapshot as the state of `shard`, and returns the chunk count.
  int copy_snapshot(SnapshotReader& reader) {
    const auto writer = get_store().open_snapshot_writer(shard, snapshot_id);
    reader.seek_segment(count_segments(*writer));
    int chunk_count = 0;
    for (SharedBytes chunk = read_chunk(reader); !chunk->empty(); chunk = read_chunk(reader), ++chunk_count) {
      write_chunk(*writer, chunk);
    }
    wait_for_completion(
        [&](Action on_installed) { writer->install(reader.get_position(), std::move(on_installed)); });
    return chunk_count;
  }

  /// Runs `operation` on the closed store's database. Table files end after one block.
  void use_database(absl::FunctionRef<void(RocksDatabase&)> operation) {
    close_store();
    rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
    options.target_file_size_base = 1000;
    RocksDatabase database{get_directory(), options};
    operation(database);
  }

  void expect_segment_count_after_restart(std::size_t segment_count) {
    EXPECT_EQ(reopen_store().at(shard).index, 8);
    EXPECT_EQ(count_segments(*get_store().open_snapshot_writer(shard, snapshot_id)), segment_count);
  }

  void expect_state_after_restart(std::optional<LogIndex> index, const Pairs& pairs) {
    const RecoveredStore recovered = reopen_store();
    EXPECT_EQ(recovered.contains(shard) ? std::optional{recovered.at(shard).index} : std::nullopt, index);
    EXPECT_EQ(scan_pairs(shard), pairs);
    EXPECT_EQ(scan_pairs(previous_shard), make_old_pairs());
    EXPECT_EQ(scan_pairs(next_shard), make_old_pairs());
    EXPECT_TRUE(std::filesystem::is_empty(get_directory() / "staging"));
    EXPECT_TRUE(std::filesystem::is_empty(get_directory() / "received"));
  }
};

void stage_pairs(StagedTables& tables, const Pairs& pairs) {
  for (const auto& [key, value] : pairs) tables.add_change(shard, {ChangeKind::put, key, value});
  stage_position(tables, shard, {.index = 9});
}

TEST_F(RocksSnapshotTest, ReplacesAShardWithTheStateAtTheReadersPosition) {
  const Pairs pairs = extend_shard(2000);
  auto reader = open_reader(shard);
  for (LogIndex index = 9; index < 9 + max_level0_file_count; ++index) {
    write_checkpoint({make_checkpoint(shard, index, {{"key1", "later"}, {"later", "later"}})});
  }
  EXPECT_GT(copy_snapshot(*reader), 10);
  reader.reset();
  EXPECT_EQ(scan_pairs(shard), pairs);
  expect_state_after_restart(8, pairs);
}

TEST_F(RocksSnapshotTest, VerificationDeletesACorruptSegmentAndTheTransferResumesThere) {
  const Pairs pairs = extend_shard(20'000);
  auto reader = open_reader(shard);
  {
    const auto writer = get_store().open_snapshot_writer(shard, snapshot_id);
    for (SharedBytes chunk = read_chunk(*reader); !chunk->empty(); chunk = read_chunk(*reader))
      write_chunk(*writer, chunk);
    const auto verify = [&](auto on_counted) { writer->verify_segments(on_counted); };
    EXPECT_EQ(wait_for_result<std::size_t>(verify), reader->get_segment_count());
    overwrite_file(get_directory() / "received" / "2-0000000000000007-3.sst", 100, "corrupt");
    EXPECT_EQ(wait_for_result<std::size_t>(verify), 3);
  }
  copy_snapshot(*reader);
  reader.reset();
  expect_state_after_restart(8, pairs);
}

TEST_F(RocksSnapshotTest, ResumesAfterTheSegmentsThatSurviveARestart) {
  const Pairs pairs = extend_shard(20'000);
  copy_first_segment(*open_reader(shard));
  expect_segment_count_after_restart(1);

  // A new reader of the same pairs stands for the one that the sender keeps.
  auto reader = open_reader(shard);
  write_checkpoint({make_checkpoint(shard, 9, {{"key1", "later"}, {"later", "later"}})});
  int missing_chunk_count = 0;
  for (SharedBytes chunk = read_chunk(*reader); !chunk->empty(); chunk = read_chunk(*reader))
    missing_chunk_count += get_segment_index(*chunk) > 0 ? 1 : 0;
  // The size of a table's properties varies by a few bytes.
  EXPECT_NEAR(copy_snapshot(*reader), missing_chunk_count, 10);
  reader.reset();
  expect_state_after_restart(8, pairs);
}

TEST_F(RocksSnapshotTest, ResumesAtTheFirstMissingSegmentWhileOthersAreReadAhead) {
  const Pairs pairs = extend_shard(20'000);
  auto reader = open_reader(shard);
  {
    const auto writer = get_store().open_snapshot_writer(shard, snapshot_id);
    for (SharedBytes chunk = read_chunk(*reader); !chunk->empty(); chunk = read_chunk(*reader)) {
      if (get_segment_index(*chunk) != 2) write_chunk(*writer, chunk);
    }
    EXPECT_EQ(count_segments(*writer), 2);
  }
  reader->seek_segment(0);
  EXPECT_FALSE(read_chunk(*reader)->empty());
  copy_snapshot(*reader);
  reader.reset();
  expect_state_after_restart(8, pairs);
}

TEST_F(RocksSnapshotTest, AnotherSnapshotDeletesTheSegmentsOfItsShardOnly) {
  const Pairs pairs = extend_shard(20'000);
  copy_first_segment(*open_reader(shard));
  EXPECT_EQ(count_segments(*get_store().open_snapshot_writer(ShardId{20}, snapshot_id + 1)), 0);
  expect_segment_count_after_restart(1);
  EXPECT_EQ(count_segments(*get_store().open_snapshot_writer(shard, snapshot_id + 1)), 0);
  expect_state_after_restart(8, pairs);
}

TEST_F(RocksSnapshotTest, OpeningDeletesAbandonedSegments) {
  extend_shard(20'000);
  copy_first_segment(*open_reader(shard));
  for (const auto& entry : std::filesystem::directory_iterator{get_directory() / "received"})
    std::filesystem::last_write_time(entry, entry.last_write_time() - 25h);
  expect_segment_count_after_restart(0);
}

TEST_F(RocksSnapshotTest, InstallsAnEmptySnapshot) {
  EXPECT_EQ(copy_snapshot(*open_reader(ShardId{9})), 0);
  expect_state_after_restart(0, {});
}

TEST_F(RocksSnapshotTest, InstallsSeveralFiles) {
  const Pairs pairs = make_pairs("key", 2000);
  use_database([&](RocksDatabase& database) {
    const std::size_t table_count = list_files(".sst").size();
    StagedTables tables{database};
    stage_pairs(tables, pairs);
    EXPECT_GT(list_files(".sst").size(), table_count + 2);
    erase_shard(database, shard);
    tables.commit();
  });
  expect_state_after_restart(9, pairs);
}

TEST_F(RocksSnapshotTest, TablesOfSnapshotsDoNotDelayACheckpoint) {
  close_store();
  rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
  options.target_file_size_base = 1000;
  options.disable_auto_compactions = true;
  RocksDatabase database{get_directory(), options};
  StagedTables tables{database};
  stage_pairs(tables, make_pairs("key", 10'000));
  tables.commit();
  ASSERT_GT(list_files(".sst").size(), 2 * max_level0_file_count);
  std::vector checkpoints{make_checkpoint(shard, 10, {{"key1", "new"}})};
  apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
  EXPECT_EQ(read_position(database, shard, {}).index, 10);
}

/// Keeps every compaction from starting its work until `release` is notified.
struct CompactionBlocker final : rocksdb::EventListener {
  void OnCompactionBegin(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& /*job*/) override {
    release.wait();
  }
  std::latch release{1};
};

TEST_F(RocksSnapshotTest, InputsOfALongCompactionDoNotDelayACheckpoint) {
  close_store();
  rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
  const auto blocker = std::make_shared<CompactionBlocker>();
  options.listeners.push_back(blocker);
  RocksDatabase database{get_directory(), options};
  constexpr LogIndex last_index = max_level0_file_count + 2;
  for (LogIndex index = 2; index <= last_index; ++index) {
    std::vector checkpoints{make_checkpoint(shard, index, {{"key1", "new"}})};
    apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
  }
  EXPECT_EQ(read_position(database, shard, {}).index, last_index);
  blocker->release.count_down();
}

TEST_F(RocksSnapshotTest, DestroyedWriterCancelsItsCallbackAndChangesNothing) {
  bool has_run = false;
  // The chunk differs from the later state, so that applying it would be visible.
  const SharedBytes chunk = read_chunk(*open_reader(shard));
  const Pairs pairs = extend_shard(10);
  get_store().open_snapshot_writer(shard, snapshot_id)->write_chunk(chunk, [&] { has_run = true; });
  wait_for_action()();
  EXPECT_FALSE(has_run);
  EXPECT_EQ(count_segments(*get_store().open_snapshot_writer(shard, snapshot_id)), 0);
  EXPECT_EQ(open_reader(shard)->get_position().index, 8);
  EXPECT_TRUE(std::filesystem::is_empty(get_directory() / "staging"));
  expect_state_after_restart(8, pairs);
}

TEST_F(RocksSnapshotTest, DestroyedReaderCancelsItsCallback) {
  bool has_run = false;
  open_reader(shard)->read_chunk(1000, [&](const SharedBytes& /*chunk*/) { has_run = true; });
  wait_for_action()();
  EXPECT_FALSE(has_run);
}

/// Exits without running destructors after `step_count` steps of an install.
void crash_during_install(RocksDatabase& database, int step_count) {
  StagedTables tables{database};
  stage_pairs(tables, make_pairs("key", 2000));
  if (step_count > 1) erase_shard(database, shard);
  if (step_count > 2) tables.commit();
  std::_Exit(0);
}

class RocksSnapshotCrashTest : public RocksSnapshotTest {
 protected:
  void crash_after_steps(int step_count) {
    close_store();
    EXPECT_EXIT(use_database([&](RocksDatabase& database) { crash_during_install(database, step_count); }),
                testing::ExitedWithCode(0), "");
  }
};

TEST_F(RocksSnapshotCrashTest, KeepsTheOldStateAfterStaging) {
  crash_after_steps(1);
  expect_state_after_restart(1, make_old_pairs());
}

TEST_F(RocksSnapshotCrashTest, HasNoStateAfterErasing) {
  crash_after_steps(2);
  expect_state_after_restart(std::nullopt, {});
}

TEST_F(RocksSnapshotCrashTest, HasTheNewStateAfterIngestion) {
  crash_after_steps(3);
  expect_state_after_restart(9, make_pairs("key", 2000));
}

}  // namespace
}  // namespace fieldlock
