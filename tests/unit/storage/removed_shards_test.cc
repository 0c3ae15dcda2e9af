// tests/reproductions/moved_shards_never_freed.py

#include "server/storage/removed_shards.h"

#include <gtest/gtest.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <semaphore>
#include <thread>

#include "server/storage/rocks_tuning.h"
#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

constexpr ShardId removed_shard{2};
constexpr std::size_t pair_count = 3000;

/// Blocks one compaction after it has chosen its inputs.
struct CompactionGate final : rocksdb::EventListener {
  void OnCompactionBegin(rocksdb::DB* source, const rocksdb::CompactionJobInfo& /*job*/) override {
    database = source;
    if (!is_closed.exchange(false)) return;
    arrival.release();
    departure.acquire();
  }

  std::atomic<rocksdb::DB*> database = nullptr;  ///< Known from the first compaction on.
  std::atomic<bool> is_closed = false;
  std::binary_semaphore arrival{0};
  std::binary_semaphore departure{0};
};

class RemovedShardsTest : public StorageFixture {
 protected:
  void SetUp() override {
    StorageFixture::SetUp();
    rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
    options.target_file_size_base = 1000;
    options.disable_auto_compactions = true;
    options.listeners.push_back(gate);
    database = std::make_unique<RocksDatabase>(get_directory(), options);
    removed_shards = std::make_unique<RemovedShards>(*database);
    for (const ShardId shard : {ShardId{1}, removed_shard, ShardId{3}}) write_shard(shard);
    ASSERT_TRUE(database->compact_all_tables());
    ASSERT_GT(count_tables(), 3);
  }

  void TearDown() override {
    database.reset();
    StorageFixture::TearDown();
  }

  void write_shard(ShardId shard) const {
    std::vector checkpoints{make_checkpoint(shard, 1, make_pairs("key", pair_count))};
    apply_checkpoints(*database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
  }

  void remove_shard() const {
    erase_shard(*database, removed_shard);
    StagedTables tables{*database};
    stage_position(tables, removed_shard, {});
    tables.commit();
    removed_shards->add_shard(removed_shard);
  }

  [[nodiscard]] std::size_t count_tables() const {
    return database->list_tables_within(make_data_key(removed_shard), make_shard_end_key(removed_shard))
        .size();
  }

  [[nodiscard]] std::size_t count_pairs(ShardId shard, const rocksdb::Snapshot* snapshot = nullptr) const {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot;
    std::size_t count = 0;
    const auto count_pair = [&](std::string_view /*key*/, std::string_view /*value*/) { return ++count > 0; };
    database->scan(make_data_key(shard), make_shard_end_key(shard), count_pair, options);
    return count;
  }

  void expect_only_other_shards() const {
    EXPECT_EQ(count_pairs(ShardId{1}), pair_count);
    EXPECT_EQ(count_pairs(removed_shard), 0);
    EXPECT_EQ(count_pairs(ShardId{3}), pair_count);
  }

  std::shared_ptr<CompactionGate> gate = std::make_shared<CompactionGate>();
  std::unique_ptr<RocksDatabase> database;
  std::unique_ptr<RemovedShards> removed_shards;
};

TEST_F(RemovedShardsTest, DeletesTablesAfterAnOlderSnapshotHasEnded) {
  auto snapshot = database->take_snapshot();
  remove_shard();
  EXPECT_FALSE(removed_shards->delete_tables());
  EXPECT_EQ(count_pairs(removed_shard, snapshot.get()), pair_count);
  snapshot.reset();
  EXPECT_TRUE(removed_shards->delete_tables());
  EXPECT_EQ(count_tables(), 0);
  EXPECT_FALSE(removed_shards->delete_tables());
  expect_only_other_shards();
}

TEST_F(RemovedShardsTest, DeletesTablesAfterARunningCompactionHasEnded) {
  write_shard(ShardId{3});
  gate->is_closed = true;
  std::jthread compaction{[&] { EXPECT_TRUE(database->compact_all_tables()); }};
  gate->arrival.acquire();
  remove_shard();
  EXPECT_FALSE(removed_shards->delete_tables());
  gate->departure.release();
  compaction.join();
  ASSERT_GT(count_tables(), 3);
  EXPECT_TRUE(removed_shards->delete_tables());
  EXPECT_EQ(count_tables(), 0);
  expect_only_other_shards();
}

TEST_F(RemovedShardsTest, RevealsNoRowIfACompactionHasMovedTheTombstone) {
  write_shard(removed_shard);
  // The snapshot keeps the newer rows, so the tombstone is divided among their tables in level 1.
  auto snapshot = database->take_snapshot();
  remove_shard();
  rocksdb::DB& rocks = *gate->database;
  rocksdb::ColumnFamilyMetaData metadata;
  rocks.GetColumnFamilyMetaData(&metadata);
  std::vector<std::string> names;
  for (const auto& table : metadata.levels.front().files) names.push_back(table.name);
  rocksdb::CompactionOptions options;
  options.output_file_size_limit = 1000;
  ASSERT_TRUE(rocks.CompactFiles(options, names, 1).ok());
  snapshot.reset();
  EXPECT_TRUE(removed_shards->delete_tables());
  expect_only_other_shards();
}

TEST_F(RemovedShardsTest, KeepsAShardThatHasStateAgain) {
  remove_shard();
  write_shard(removed_shard);
  ASSERT_TRUE(database->compact_all_tables());
  EXPECT_FALSE(removed_shards->delete_tables());
  EXPECT_EQ(count_pairs(removed_shard), pair_count);
}

}  // namespace
}  // namespace fieldlock
