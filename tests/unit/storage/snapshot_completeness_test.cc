#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>
#include <tuple>

#include "server/storage/posix_file.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/segment_cursor.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"
#include "server/storage/table_writer.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

constexpr ShardId shard{1};
constexpr ShardId next_shard{2};
constexpr std::size_t value_bytes = 40'000;

class SnapshotCompletenessTest : public StorageFixture {
 protected:
  static rocksdb::Options make_options() {
    rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
    options.compression = rocksdb::kNoCompression;
    options.bottommost_compression = rocksdb::kNoCompression;
    options.disable_auto_compactions = true;
    return options;
  }

  static void write_checkpoints(RocksDatabase& database, std::vector<ShardCheckpoint> checkpoints) {
    apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
  }

  static void read_snapshot(const RocksDatabase& database, std::size_t chunk_bytes) {
    const auto plan = std::make_shared<SnapshotPlan>(plan_snapshot(database, shard, 80 * chunk_bytes));
    for (std::size_t index = 0; index < plan->get_segment_count(); ++index) {
      for (SegmentCursor cursor{plan, index}; !cursor.is_finished();)
        std::ignore = cursor.read_chunk(chunk_bytes);
    }
  }
};

/// A table of five data blocks of one size. Three belong to shard, and two to next_shard.
class MisdirectedBlockTest : public SnapshotCompletenessTest {
 protected:
  static std::string make_value(char byte) { return std::string(value_bytes, byte); }

  void write_table() {
    std::filesystem::remove_all(get_directory());
    RocksDatabase database{get_directory(), make_options()};
    write_checkpoints(
        database,
        {make_checkpoint(shard, 1, {{"a", make_value('a')}, {"b", make_value('b')}, {"c", make_value('c')}}),
         make_checkpoint(next_shard, 1, {{"d", make_value('d')}, {"e", make_value('e')}})});
  }

  void copy_block(std::size_t source_index, std::size_t target_index) {
    const std::filesystem::path table_path = list_files(".sst").at(0);
    const std::string table = PosixFile{table_path, O_RDONLY}.read_all();
    const std::size_t block_bytes = table.find(make_value('b')) - table.find(make_value('a'));
    overwrite_file(table_path, target_index * block_bytes,
                   table.substr(source_index * block_bytes, block_bytes));
  }
};

TEST_F(MisdirectedBlockTest, EveryReadOfAValidBlockAtAnotherOffsetIsDamage) {
  const auto throws_damage =
      testing::ThrowsMessage<StorageException>(testing::HasSubstr("page checksum mismatch"));
  for (std::size_t target_index = 0; target_index < 3; ++target_index) {
    for (std::size_t source_index = 0; source_index < 5; ++source_index) {
      if (source_index == target_index) continue;
      SCOPED_TRACE(testing::Message() << "block " << source_index << " over block " << target_index);
      write_table();
      const RocksDatabase database{get_directory(), make_options()};
      copy_block(source_index, target_index);
      const std::string key = make_data_key(shard, std::string(1, static_cast<char>('a' + target_index)));
      std::string value;
      EXPECT_EQ(database.try_get(key, value), Store::Lookup::needs_io);
      EXPECT_THAT([&] { std::ignore = database.get(key); }, throws_damage);
      const auto continue_scan = [](std::string_view /*key*/, std::string_view /*value*/) { return true; };
      EXPECT_THAT([&] { database.scan(make_data_key(shard), make_shard_end_key(shard), continue_scan); },
                  throws_damage);
    }
  }
}

// Opening reads the last 512 KiB of each table.
TEST_F(MisdirectedBlockTest, PageChecksumsSurviveARestart) {
  write_table();
  copy_block(3, 2);
  EXPECT_THAT([&] { RocksDatabase(get_directory(), make_options()); },
              testing::ThrowsMessage<StorageException>(testing::HasSubstr("page checksum mismatch")));
}

TEST_F(MisdirectedBlockTest, AReplacedTableLeavesNoChecksumFile) {
  write_table();
  const std::filesystem::path checksum_path = list_files(".checksums").at(0);
  {
    RocksDatabase database{get_directory(), make_options()};
    write_checkpoints(database, {make_checkpoint(shard, 2, {{"a", "new"}})});
    ASSERT_TRUE(database.compact_all_tables());
  }
  const RocksDatabase database{get_directory(), make_options()};
  EXPECT_FALSE(std::filesystem::exists(checksum_path));
  EXPECT_EQ(list_files(".checksums").size(), list_files(".sst").size());
}

// Damage in memory precedes the page checksums.
TEST_F(MisdirectedBlockTest, AScanThatEndsEarlyWithoutAnErrorIsDamage) {
  write_table();
  copy_block(3, 0);
  const std::filesystem::path table_path = list_files(".sst").at(0);
  const std::string table = PosixFile{table_path, O_RDONLY}.read_all();
  TableWriter writer{table_path, PosixFile::FullDiskPolicy::fail, {}};
  writer.append_bytes(table);
  writer.sync_data();
  {
    const RocksDatabase database{get_directory(), make_options()};
    const auto throws_damage =
        testing::ThrowsMessage<StorageException>(testing::HasSubstr("a forward scan found 0 pairs"));
    EXPECT_THAT([&] { read_snapshot(database, value_bytes); }, throws_damage);
    const auto plan = std::make_shared<SnapshotPlan>(
        SnapshotPlan{.database = &database, .snapshot = database.take_snapshot()});
    plan->boundary_keys = {make_data_key(shard), make_shard_end_key(shard)};
    EXPECT_THAT([&] { std::ignore = SegmentCursor(plan, 0).read_chunk(value_bytes); }, throws_damage);
  }
  EXPECT_THROW((RocksDatabase{get_directory(), make_options()}), StorageException);
}

TEST_F(SnapshotCompletenessTest, OverwrittenAndErasedPairsAreNotDamage) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  rocksdb::Options options = make_options();
  options.target_file_size_base = 10'000;
  options.disable_auto_compactions = false;
  RocksDatabase database{get_directory(), options};
  std::shared_ptr<const rocksdb::Snapshot> pinned_snapshot;
  for (LogIndex index = 1; index <= 40; ++index) {
    const auto changed_shard = static_cast<ShardId>(random() % 3);
    if (random() % 4 == 0) erase_shard(database, changed_shard);
    if (random() % 20 == 0) pinned_snapshot = database.take_snapshot();
    ChangeBatchBuilder builder;
    for (std::uint64_t count = random() % 2000; count > 0; --count) {
      const std::string key = std::to_string(random() % 3000);
      builder.add(random() % 3 == 0 ? Change{ChangeKind::erase, key} : Change{ChangeKind::put, key, key});
    }
    write_checkpoints(database, {{changed_shard, {.index = index}, {builder.finish()}}});
    ASSERT_NO_THROW(read_snapshot(database, 100 + (random() % 5000))) << "index " << index;
  }
}

}  // namespace
}  // namespace fieldlock
