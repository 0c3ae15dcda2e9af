// A valid block at a wrong offset is damage, also if it gets there before the table's first open.

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <rocksdb/sst_file_writer.h>

#include <random>

#include "server/storage/received_segments.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/segment_cursor.h"
#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"
#include "server/storage/table_file.h"
#include "server/storage/table_format.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr ShardId shard{1};

/// Returns the error of opening and reading the table at `path`, or an empty string.
std::string read_table(const fs::path& path) try {
  std::string bytes(fs::file_size(path), '\0');
  EXPECT_EQ(TableFile{path}.read_at(0, bytes), bytes.size());
  return {};
} catch (const std::system_error& error) {
  EXPECT_EQ(error.code(), std::errc::io_error);
  return error.what();
}

std::vector<BlockHandle> list_blocks(const fs::path& path, BlockHandle index) {
  const std::string block = read_block(PosixFile{path, O_RDONLY}, index).value();
  std::vector<BlockHandle> handles;
  for (BlockCursor cursor{block, BlockCursor::Kind::index}; cursor.read_next_entry();)
    handles.push_back(cursor.get_handle());
  return handles;
}

TableMetadata read_metadata(const fs::path& path) {
  return read_table_metadata(PosixFile{path, O_RDONLY}).value();
}

std::vector<BlockHandle> list_data_blocks(const fs::path& path) {
  return list_blocks(path, list_blocks(path, read_metadata(path).index).front());
}

std::string read_stored_block(const fs::path& path, BlockHandle block) {
  return PosixFile{path, O_RDONLY}.read_all().substr(block.offset, block.get_end_offset() - block.offset);
}

class TableDamageTest : public StorageFixture {
 protected:
  /// Without compression, many blocks have equal sizes.
  static rocksdb::Options make_options() {
    rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
    options.compression = rocksdb::kNoCompression;
    options.disable_auto_compactions = true;
    return options;
  }

  static Pairs make_uniform_pairs(int pair_count, char value_byte) {
    Pairs pairs;
    for (int index = 0; index < pair_count; ++index)
      pairs.emplace(fmt::format("key{:06}", index), std::string(100, value_byte));
    return pairs;
  }

  fs::path write_table(std::string_view name, const Pairs& pairs) {
    fs::create_directories(get_directory());
    const fs::path path = get_directory() / name;
    rocksdb::SstFileWriter writer{rocksdb::EnvOptions{}, make_options()};
    EXPECT_TRUE(writer.Open(path).ok());
    for (const auto& [key, value] : pairs) EXPECT_TRUE(writer.Put(make_data_key(shard, key), value).ok());
    EXPECT_TRUE(writer.Finish().ok());
    return path;
  }

  /// Copies a block over the one at its offset in `target_path`, as if a write was lost.
  static void copy_first_block(const fs::path& source_path, const fs::path& target_path) {
    const BlockHandle block = list_data_blocks(source_path).front();
    ASSERT_EQ(block.size, list_data_blocks(target_path).front().size);
    overwrite_file(target_path, 0, read_stored_block(source_path, block));
  }

  static void flip_checksum_bits(fs::path table_path, std::size_t offset) {
    const fs::path& path = table_path.replace_extension(".checksums");
    overwrite_file(path, offset, {static_cast<char>(~PosixFile{path, O_RDONLY}.read_all().at(offset))});
  }

  static void discard_checksums_and_accept(const fs::path& table_path) {
    delete_page_checksums(table_path);
    std::ignore = PosixFile{table_path.parent_path() / acceptance_marker_name, O_WRONLY | O_CREAT};
  }

  /// Copies each of `blocks` over each other one of its size, in a table without page checksums.
  static void expect_each_copy_is_damage(const fs::path& path, const std::vector<BlockHandle>& blocks) {
    discard_checksums_and_accept(path);
    int copy_count = 0;
    for (const BlockHandle& target : blocks) {
      const std::string original = read_stored_block(path, target);
      for (const BlockHandle& source : blocks) {
        if (source.offset == target.offset || source.size != target.size) continue;
        overwrite_file(path, target.offset, read_stored_block(path, source));
        EXPECT_THAT(read_table(path), HasSubstr("the block at offset"))
            << "offset " << source.offset << " over offset " << target.offset;
        ++copy_count;
      }
      overwrite_file(path, target.offset, original);
    }
    EXPECT_GT(copy_count, 0);
    EXPECT_EQ(read_table(path), "");
  }
};

// No comparison with the table's index or properties finds this block.
TEST_F(TableDamageTest, ANewTableIsVerifiedAgainstTheBytesThatWereWritten) {
  const fs::path path = write_table("new.sst", make_uniform_pairs(100, 'n'));
  copy_first_block(write_table("old.sst", make_uniform_pairs(100, 'o')), path);
  EXPECT_THAT(read_table(path), HasSubstr("page checksum mismatch"));
}

TEST_F(TableDamageTest, ASegmentIsVerifiedAgainstTheBytesThatWereReceived) {
  RocksDatabase database{get_directory() / "store", make_options()};
  delete_abandoned_segments(database);
  std::array checkpoints{make_checkpoint(shard, 1, make_uniform_pairs(100, 'n'))};
  apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
  const auto plan = std::make_shared<SnapshotPlan>(plan_snapshot(database, shard, 1U << 20U));
  ReceivedSegments segments{database, shard, 7};
  for (SegmentCursor cursor{plan, 0}; !cursor.is_finished();) segments.write_chunk(*cursor.read_chunk(1000));
  const fs::path directory = database.get_directory() / received_directory_name;
  ASSERT_EQ(segments.get_segment_count(), 1);

  copy_first_block(write_table("old.sst", make_uniform_pairs(100, 'o')),
                   directory / "1-0000000000000007-0.sst");
  segments.delete_corrupt_segments();
  EXPECT_EQ(segments.get_segment_count(), 0);
  EXPECT_TRUE(fs::is_empty(directory));
}

TEST_F(TableDamageTest, IngestionKeepsTheChecksumsOfTheWriter) {
  RocksDatabase database{get_directory() / "store", make_options()};
  const fs::path path = write_table("new.sst", make_uniform_pairs(100, 'n'));
  const fs::path checksum_link = get_directory() / "link";
  fs::create_hard_link(get_directory() / "new.checksums", checksum_link);
  database.ingest_files({path});
  EXPECT_TRUE(fs::equivalent(list_files(".checksums").at(0), checksum_link));
}

TEST_F(TableDamageTest, WithoutChecksumsAMisdirectedDataBlockIsDamage) {
  const fs::path path = write_table("old.sst", make_uniform_pairs(1000, 'o'));
  expect_each_copy_is_damage(path, list_data_blocks(path));
}

TEST_F(TableDamageTest, WithoutChecksumsAMisdirectedFilterPartitionIsDamage) {
  const fs::path path = write_table("old.sst", make_uniform_pairs(15'000, 'o'));
  expect_each_copy_is_damage(path,
                             list_blocks(path, read_metadata(path).find_block("partitionedfilter.").value()));
}

TEST_F(TableDamageTest, WithoutChecksumsAMisdirectedIndexPartitionIsDamage) {
  const fs::path path = write_table("old.sst", make_uniform_pairs(40'000, 'o'));
  expect_each_copy_is_damage(path, list_blocks(path, read_metadata(path).index));
}

TEST_F(TableDamageTest, WithoutChecksumsABlockWithOtherEntriesOfItsKeyRangeIsDamage) {
  const fs::path path = write_table("old.sst", {{"a", ""}, {"b", ""}, {"c", ""}});
  // An entry has 3 sizes, and a suffix of 8 bytes after its key.
  copy_first_block(write_table("other.sst", {{"a", std::string(12, 'x')}, {"c", ""}}), path);
  delete_page_checksums(path);
  EXPECT_THAT(read_table(path), HasSubstr("rocksdb.num.entries of 2, expected 3"));
}

TEST_F(TableDamageTest, WithCorruptChecksumsABlockWithOtherValuesIsDamage) {
  const fs::path path = write_table("old.sst", make_uniform_pairs(100, 'n'));
  flip_checksum_bits(path, 4);
  ASSERT_EQ(read_table(path), "");

  copy_first_block(write_table("other.sst", make_uniform_pairs(100, 'o')), path);
  flip_checksum_bits(path, 4);
  EXPECT_THAT(read_table(path), HasSubstr("the page checksums are lost"));
}

TEST_F(TableDamageTest, WithoutChecksumsABlockWithOtherValuesIsDamage) {
  const fs::path path = write_table("old.sst", make_uniform_pairs(100, 'n'));
  copy_first_block(write_table("other.sst", make_uniform_pairs(100, 'o')), path);
  delete_page_checksums(path);
  EXPECT_THAT(read_table(path), HasSubstr("the page checksums are lost"));
}

TEST_F(TableDamageTest, ACorruptChecksumFileConfirmsItsTableByItsChecksumsOrByTheirHash) {
  const fs::path path = write_table("new.sst", make_uniform_pairs(100, 'n'));
  const std::size_t hash_offset = fs::file_size(get_directory() / "new.checksums") - 1;
  for (const std::size_t offset : {std::size_t{0}, hash_offset}) {
    flip_checksum_bits(path, offset);
    EXPECT_EQ(read_table(path), "") << offset;
  }
  for (const std::size_t offset : {std::size_t{0}, hash_offset}) flip_checksum_bits(path, offset);
  EXPECT_THAT(read_table(path), HasSubstr("the page checksums are lost"));
}

// A false report would make every server of an upgraded cluster discard its store.
TEST_F(TableDamageTest, WithoutChecksumsEveryIntactTableIsAccepted) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  rocksdb::Options options = make_options();
  options.compression = rocksdb::kLZ4Compression;
  options.target_file_size_base = 600'000;
  options.sst_file_manager = nullptr;
  options.avoid_unnecessary_blocking_io = false;
  RocksDatabase database{get_directory(), options};
  // They keep versions of one key in adjacent blocks, and range tombstones.
  std::deque<std::shared_ptr<const rocksdb::Snapshot>> snapshots;
  for (LogIndex index = 1; index <= 30; ++index) {
    const auto changed_shard = static_cast<ShardId>(random() % 2);
    if (random() % 5 == 0) erase_shard(database, changed_shard);
    if (random() % 2 == 0) snapshots.push_back(database.take_snapshot());
    if (random() % 10 == 0) snapshots.clear();
    ChangeBatchBuilder builder;
    for (std::uint64_t count = random() % (2U << (random() % 16)); count > 0; --count) {
      const std::string key = std::to_string(random() % 20'000);
      const std::string value(random() % (random() % 1000 == 0 ? 70'000 : 100), static_cast<char>(random()));
      builder.add(random() % 3 == 0 ? Change{ChangeKind::erase, key} : Change{ChangeKind::put, key, value});
    }
    std::array checkpoints{ShardCheckpoint{changed_shard, {.index = index}, {builder.finish()}}};
    apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
    if (index % 3 == 0) ASSERT_TRUE(database.compact_all_tables());
    for (const fs::path& path : list_files(".sst")) {
      discard_checksums_and_accept(path);
      ASSERT_EQ(read_table(path), "") << "index " << index;
    }
  }
}

}  // namespace
}  // namespace fieldlock
