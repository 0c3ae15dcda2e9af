#include "server/storage/store_repair.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "server/storage/nonblocking_file_system.h"
#include "server/storage/page_checksums.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/snapshot_plan.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"
#include "server/storage/store_salvage.h"
#include "server/storage/stored_shards.h"
#include "server/storage/table_file.h"
#include "server/storage/table_format.h"
#include "server/storage/table_repair.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
using Shards = std::set<ShardId>;

/// The store has a compacted table with old values, and a checkpoint's table that overwrites them.
class StoreRepairTest : public StorageFixture {
 protected:
  static rocksdb::Options make_options() {
    rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
    options.disable_auto_compactions = true;
    options.sst_file_manager = nullptr;
    options.avoid_unnecessary_blocking_io = false;
    return options;
  }

  void write_original(int key_count, std::size_t value_size,
                      const rocksdb::Options& options = make_options()) {
    RocksDatabase database{original, options};
    std::ignore = recover_shards(database);
    for (LogIndex index = 1; index <= 2; ++index) {
      std::vector<ShardCheckpoint> checkpoints;
      for (const ShardId shard : shards) {
        for (int key_index = 0; key_index < key_count; ++key_index) {
          std::string& value = model[shard][fmt::format("key{:05}", key_index)];
          value.resize(value_size);
          std::ranges::generate(value, [&] { return static_cast<char>(random_()); });
        }
        checkpoints.push_back(make_checkpoint(shard, index, model[shard]));
      }
      apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
      if (index == 1) ASSERT_TRUE(database.compact_all_tables());
    }
    for (const fs::path& path : list_files(".sst")) table_names.push_back(path.filename());
    ASSERT_EQ(table_names.size(), 2);
  }

  void reset_store() const {
    fs::remove_all(store);
    fs::copy(original, store, fs::copy_options::recursive);
  }

  [[nodiscard]] std::string read_file(const fs::path& name) const {
    return PosixFile{store / name, O_RDONLY}.read_all();
  }

  void flip_bits(const fs::path& name, std::size_t offset, unsigned mask) const {
    overwrite_file(store / name, offset,
                   {static_cast<char>(static_cast<unsigned char>(read_file(name).at(offset)) ^ mask)});
  }

  [[nodiscard]] std::size_t find_value(ShardId shard, const std::string& key, std::size_t value_offset) {
    return read_file(table_names.back()).find(model[shard][key].substr(value_offset, 32));
  }

  /// Leaves the files of a crash after the first `written_size` bytes of the cleared table became durable.
  void interrupt_clearing(const fs::path& name, std::size_t written_size) const {
    const fs::path checksums_name = fs::path{name}.replace_extension(".checksums");
    const std::string checksums = read_file(checksums_name);
    const std::string bytes = read_file(name);
    TableRepair{store / name}.clear_corrupt_blocks();
    overwrite_file(store / checksums_name, 0, checksums);
    overwrite_file(store / name, written_size, bytes.substr(written_size));
  }

  /// Expects that exactly the other shards remain, also after a compaction.
  void expect_store_without(const Shards& lost_shards) {
    ASSERT_TRUE(finish_store_repair(store));
    RocksDatabase database{store, make_options()};
    const RecoveredStore positions = recover_shards(database);
    EXPECT_TRUE(read_incomplete_shards(store).empty());
    for (const bool is_compacted : {false, true}) {
      if (is_compacted) ASSERT_TRUE(database.compact_all_tables());
      for (const ShardId shard : shards) {
        const bool is_lost = lost_shards.contains(shard);
        EXPECT_EQ(positions.contains(shard) ? positions.at(shard).index : 0, is_lost ? 0 : 2);
        Pairs pairs;
        database.scan(make_data_key(shard), make_shard_end_key(shard),
                      [&](std::string_view key, std::string_view value) {
                        return pairs.emplace(key.substr(shard_prefix_size), value).second;
                      });
        EXPECT_TRUE(pairs == (is_lost ? Pairs{} : model[shard])) << std::to_underlying(shard);
        std::ignore = plan_snapshot(database, shard, std::size_t{1} << 20U);
        for (const auto& [key, value] : model[shard])
          ASSERT_TRUE(database.get(make_data_key(shard, key)) ==
                      (is_lost ? std::nullopt : std::optional{value}));
      }
    }
  }

  static constexpr std::array shards{ShardId{2}, ShardId{3}, ShardId{9}, ShardId{255}, ShardId{256}};
  const fs::path original = get_directory() / "original";
  const fs::path store = get_directory() / "store";
  std::map<ShardId, Pairs> model;
  std::vector<fs::path> table_names;

 private:
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

// As tests/reproductions/damage_in_adjacent_shards_stops_shard.py.
TEST_F(StoreRepairTest, AFlippedBitInAnyPartOfATableLosesNothing) {
  write_original(4, 1000);
  for (const fs::path& name : table_names) {
    const std::size_t size = fs::file_size(original / name);
    for (const std::size_t offset :
         {std::size_t{0}, size / 2, size - 1300, size - 500, size - 70, size - 1}) {
      reset_store();
      const std::string bytes = read_file(name);
      flip_bits(name, offset, 1U << (offset % 8));
      ASSERT_EQ(repair_store(store, /*may_lose_shards=*/false).value(), Shards{}) << offset;
      ASSERT_TRUE(read_file(name) == bytes) << offset;
    }
  }
  expect_store_without({});
}

TEST_F(StoreRepairTest, ACorruptPageCostsOnlyTheShardsWithRowsInIt) {
  write_original(2, 10'000);
  for (const ShardId shard : shards) {
    for (const char* key : {"key00000", "key00001"}) {
      reset_store();
      flip_bits(table_names.back(), find_value(shard, key, 5000), 0xFF);
      ASSERT_EQ(repair_store(store, true).value(), Shards{shard}) << key;
      expect_store_without({shard});
    }
  }
}

TEST_F(StoreRepairTest, AZeroedPageLeavesEachShardCompleteOrErased) {
  write_original(3, 2500);
  for (const fs::path& name : table_names) {
    for (std::size_t offset = 0; offset < fs::file_size(original / name); offset += checksum_page_size) {
      SCOPED_TRACE(fmt::format("{}, offset {}", name.string(), offset));
      reset_store();
      const std::size_t remaining_size = fs::file_size(store / name) - offset;
      overwrite_file(store / name, offset, std::string(std::min(checksum_page_size, remaining_size), '\0'));
      const auto lost_shards = repair_store(store, true);
      // The positions, the index and the properties are at the end.
      if (remaining_size > 2 * checksum_page_size) ASSERT_TRUE(lost_shards);
      if (!lost_shards) continue;
      EXPECT_THAT(lost_shards->size(), testing::AnyOf(1, 2));
      expect_store_without(*lost_shards);
    }
  }
}

TEST_F(StoreRepairTest, ACorruptFilterLosesNothing) {
  write_original(2000, 1);
  reset_store();
  for (const fs::path& name : table_names) {
    const TableMetadata metadata = read_table_metadata(PosixFile{store / name, O_RDONLY}).value();
    flip_bits(name, metadata.get_property("rocksdb.data.size") + checksum_page_size, 0xFF);
  }
  ASSERT_EQ(repair_store(store, false).value(), Shards{});
  // As tests/reproductions/cleared_filter_fails_verification.py.
  for (const fs::path& name : table_names) delete_page_checksums(store / name);
  ASSERT_TRUE(accept_store_without_checksums(store));
  ASSERT_EQ(repair_store(store, false).value(), Shards{});
  expect_store_without({});
}

TEST_F(StoreRepairTest, ATableWhoseChecksumsAreLostIsDamageUntilItIsAccepted) {
  write_original(4, 1000);
  reset_store();
  delete_page_checksums(store / table_names.back());
  ASSERT_TRUE(accept_store_without_checksums(store)) << "it has no effect beside other checksums";
  const auto opened = catch_open_error([&] { const RocksDatabase database{store, make_options()}; });
  ASSERT_FALSE(opened);
  EXPECT_EQ(opened.error().kind, OpenError::Kind::damaged);
  for (const bool may_lose_shards : {true, false}) EXPECT_FALSE(repair_store(store, may_lose_shards));
  std::ignore = PosixFile{store / acceptance_marker_name, O_WRONLY | O_CREAT};
  ASSERT_EQ(repair_store(store, false).value(), Shards{});
  expect_store_without({});
  EXPECT_FALSE(fs::exists(store / acceptance_marker_name));
}

TEST_F(StoreRepairTest, UnfinishedOutputWithoutChecksumsDoesNotFailARepair) {
  write_original(4, 1000);
  reset_store();
  fs::copy_file(store / table_names.back(), store / "999999.sst");
  flip_bits(table_names.back(), find_value(shards[1], "key00000", 0), 1);
  ASSERT_EQ(repair_store(store, true).value(), Shards{});
  expect_store_without({});
}

TEST_F(StoreRepairTest, ATableOfAnEarlierReleaseNeedsNoChecksumsOnlyInItsFirstOpen) {
  rocksdb::Options options = make_options();
  options.table_properties_collector_factories.clear();
  write_original(4, 1000, options);
  reset_store();
  for (const fs::path& name : table_names) delete_page_checksums(store / name);
  ASSERT_TRUE(accept_store_without_checksums(store));
  const auto open_store = [&] { const RocksDatabase database{store, make_options()}; };
  ASSERT_TRUE(catch_open_error(open_store));
  delete_page_checksums(store / table_names.back());
  EXPECT_FALSE(catch_open_error(open_store));
}

TEST_F(StoreRepairTest, ACorruptChecksumFileLosesNothing) {
  write_original(4, 1000);
  reset_store();
  flip_bits(fs::path{table_names.back()}.replace_extension(".checksums"), 0, 0xFF);
  ASSERT_EQ(repair_store(store, false).value(), Shards{});
  expect_store_without({});
}

TEST_F(StoreRepairTest, ACorruptOrMissingManifestLosesNothing) {
  write_original(4, 1000);
  reset_store();
  const std::string manifest_name = read_file("CURRENT").substr(0, read_file("CURRENT").find('\n'));
  for (const std::string& name : {std::string{"CURRENT"}, manifest_name}) {
    const std::size_t size = fs::file_size(original / name);
    for (const std::size_t offset : {std::size_t{0}, size / 2, size - 2, size}) {
      SCOPED_TRACE(fmt::format("{}, offset {}", name, offset));
      reset_store();
      if (offset == size) {
        fs::remove(store / name);
      } else {
        flip_bits(name, offset, 0x0F);
      }
      ASSERT_EQ(repair_store(store, false).value(), Shards{});
      expect_store_without({});
      EXPECT_FALSE(fs::exists(make_manifest_copy_path(store / manifest_name)));
    }
  }
}

TEST_F(StoreRepairTest, TheOnlyCopyLosesNoShard) {
  write_original(2, 10'000);
  reset_store();
  flip_bits(table_names.back(), find_value(shards[1], "key00000", 5000), 0xFF);
  const std::string bytes = read_file(table_names.back());
  EXPECT_FALSE(repair_store(store, /*may_lose_shards=*/false));
  EXPECT_TRUE(read_file(table_names.back()) == bytes);
}

TEST_F(StoreRepairTest, AnInterruptedRepairStillLosesItsShards) {
  write_original(2, 10'000);
  reset_store();
  flip_bits(table_names.back(), find_value(shards[1], "key00000", 5000), 0xFF);
  ASSERT_TRUE(repair_store(store, true));
  EXPECT_TRUE(is_damage_recorded(store));
  EXPECT_EQ(salvage_store(store, get_directory() / "copy").value(), Shards{shards[1]});
  ASSERT_EQ(repair_store(store, true).value(), Shards{shards[1]});
  expect_store_without({shards[1]});
}

// As tests/reproductions/interrupted_repair_never_starts.py.
TEST_F(StoreRepairTest, AnInterruptedRepairWithoutLossSucceedsOnce) {
  write_original(4, 1000);
  reset_store();
  const auto record_damage = [&] { std::ignore = PosixFile{store / damage_marker_name, O_WRONLY | O_CREAT}; };
  flip_bits(table_names.back(), 0, 1);
  record_damage();
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(repair_store(store, false));
  expect_store_without({});
  record_damage();
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(repair_store(store, false));
}

// As tests/reproductions/crash_in_repair_destroys_table.py.
TEST_F(StoreRepairTest, ACrashWhileAFilterIsClearedLosesNothing) {
  write_original(2000, 1);
  const fs::path& name = table_names.back();
  const TableMetadata metadata = read_table_metadata(PosixFile{original / name, O_RDONLY}).value();
  const std::size_t offset = metadata.get_property("rocksdb.data.size") + checksum_page_size;
  for (const std::size_t written_size :
       {std::size_t{0}, offset / checksum_page_size * checksum_page_size, fs::file_size(original / name)}) {
    SCOPED_TRACE(written_size);
    reset_store();
    flip_bits(name, offset, 0xFF);
    interrupt_clearing(name, written_size);
    ASSERT_EQ(repair_store(store, false).value(), Shards{});
    for (const fs::directory_entry& entry : fs::directory_iterator{store})
      EXPECT_THAT(entry.path().filename().string(), testing::Not(testing::StartsWith("REWRITING-")));
    expect_store_without({});
  }
}

TEST_F(StoreRepairTest, ACrashWhileRowsAreClearedLosesNoOtherShard) {
  write_original(2, 10'000);
  for (const ShardId shard : shards) {
    for (const char* key : {"key00000", "key00001"}) {
      reset_store();
      flip_bits(table_names.back(), find_value(shard, key, 5000), 0xFF);
      interrupt_clearing(table_names.back(), fs::file_size(store / table_names.back()));
      ASSERT_EQ(repair_store(store, true).value(), Shards{shard}) << key;
      expect_store_without({shard});
    }
  }
}

TEST_F(StoreRepairTest, ATableOfAnEarlierReleaseIsCopiedIfABlockMayHoldManyShards) {
  rocksdb::Options options = make_options();
  options.table_properties_collector_factories.clear();
  write_original(3, 10'000, options);
  reset_store();
  flip_bits(table_names.back(), find_value(shards[2], "key00001", 5000), 0xFF);
  ASSERT_EQ(repair_store(store, true).value(), Shards{shards[2]});
  reset_store();
  flip_bits(table_names.back(), find_value(shards[2], "key00000", 5000), 0xFF);
  EXPECT_FALSE(repair_store(store, true));
  const Shards lost_shards = salvage_store(store, get_directory() / "copy").value();
  EXPECT_TRUE(lost_shards.contains(shards[2]) && !lost_shards.contains(shards[0]));
}

}  // namespace
}  // namespace fieldlock
