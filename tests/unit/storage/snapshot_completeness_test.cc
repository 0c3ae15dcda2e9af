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

// A block's checksum does not cover its offset, so a misdirected block of next_shard ends a scan of shard.
// Each value fills one block, and all have one size.
TEST_F(SnapshotCompletenessTest, AScanThatEndsEarlyWithoutAnErrorIsDamage) {
  const auto make_value = [](char byte) { return std::string(value_bytes, byte); };
  {
    RocksDatabase database{get_directory(), make_options()};
    write_checkpoints(
        database,
        {make_checkpoint(shard, 1, {{"a", make_value('a')}, {"b", make_value('b')}, {"c", make_value('c')}}),
         make_checkpoint(next_shard, 1, {{"d", make_value('d')}, {"e", make_value('e')}})});
  }
  const std::filesystem::path table_path = list_files(".sst").at(0);
  const std::string table = PosixFile{table_path, O_RDONLY}.read_all();
  const std::size_t block_bytes = table.find(make_value('b')) - table.find(make_value('a'));
  overwrite_file(table_path, 0, table.substr(3 * block_bytes, block_bytes));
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
