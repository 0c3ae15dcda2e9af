// After one flipped bit in any file of a store or a journal, each read is right or reports damage.
// FIELDLOCK_FLIPS_PER_FILE and FIELDLOCK_FIRST_SEED select a longer or another run.

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <random>

#include "common/base/codec.h"
#include "server/storage/file_journal.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/segment_format.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

std::uint64_t read_setting(const char* variable, std::uint64_t default_value) {
  const char* text = std::getenv(variable);
  return text == nullptr ? default_value : std::stoull(text);
}

class BitFlipTest : public StorageFixture {
 protected:
  /// Calls `check_copy` with copies of `original`, each with one flipped bit. A third of the flips are in a
  /// file's first block, and a third in its last bytes, which hold a table's metadata or a log's last record.
  void flip_bits(std::uint64_t default_flips_per_file,
                 const std::function<void(const fs::path&)>& check_copy) {
    std::vector<fs::path> paths{fs::directory_iterator{original}, {}};
    std::erase_if(paths,
                  [](const fs::path& path) { return !fs::is_regular_file(path) || fs::is_empty(path); });
    std::ranges::sort(paths);
    const std::uint64_t flips_per_file = read_setting("FIELDLOCK_FLIPS_PER_FILE", default_flips_per_file);
    const fs::path copy = get_directory() / "copy";
    for (const fs::path& path : paths) {
      const std::string bytes = PosixFile{path, O_RDONLY}.read_all();
      const auto draw_offset = [&](std::size_t limit) { return random() % std::min(limit, bytes.size()); };
      for (std::uint64_t index = 0; index < flips_per_file; ++index) {
        const std::array offsets{draw_offset(100),
                                 bytes.size() - 1 - draw_offset(std::size_t{64} << (random() % 6)),
                                 draw_offset(SIZE_MAX)};
        const std::size_t offset = offsets.at(index % offsets.size());
        const unsigned mask = 1U << (random() % 8);
        SCOPED_TRACE(fmt::format("{}, offset {} of {}, mask {}", path.filename().string(), offset,
                                 bytes.size(), mask));
        fs::remove_all(copy);
        fs::copy(original, copy, fs::copy_options::recursive);
        overwrite_file(copy / path.filename(), offset,
                       {static_cast<char>(static_cast<unsigned char>(bytes[offset]) ^ mask)});
        is_damage_reported_ = false;
        check_copy(copy);
        damage_count_ += is_damage_reported_ ? 1 : 0;
      }
    }
    fmt::print("{} of {} flips were reported as damage\n", damage_count_, paths.size() * flips_per_file);
    EXPECT_GT(damage_count_, 0);
    EXPECT_LT(damage_count_, paths.size() * flips_per_file) << "a flip in the file SEQUENCE is harmless";
  }

  void expect_damage(const OpenError& error) {
    EXPECT_EQ(error.kind, OpenError::Kind::damaged) << error.message;
    is_damage_reported_ = true;
  }

  void expect_true_or_damage(std::string_view description, const std::function<bool()>& is_read_right) {
    const auto result = catch_open_error(is_read_right);
    if (!result) expect_damage(result.error());
    EXPECT_TRUE(result.value_or(true)) << description << " returned a wrong answer";
  }

  std::string draw_bytes(std::size_t byte_count) {
    std::string bytes(byte_count, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    return bytes;
  }

  const fs::path original = get_directory() / "original";
  std::mt19937_64 random{read_setting("FIELDLOCK_FIRST_SEED", 1)};

 private:
  bool is_damage_reported_ = false;
  std::size_t damage_count_ = 0;
};

TEST_F(BitFlipTest, AJournalRecoversEverySyncedRecordOrReportsDamage) {
  constexpr FileJournalOptions options{4 * journal_block_size, 4 * journal_block_size};
  std::vector<JournalRecord> records;
  for (int segment_index = 0; segment_index < 3; ++segment_index) {
    const auto journal = FileJournal::open(original, make_poster(), options).value().journal;
    for (int batch_index = 0; batch_index < 3; ++batch_index) {
      journal->append(records.emplace_back(
          EntryRecord{.index = records.size(), .payload = share_bytes(draw_bytes(4000))}));
      wait_for_completion([&](Action on_synced) { journal->sync(std::move(on_synced)); });
    }
  }
  flip_bits(30, [&](const fs::path& copy) {
    const auto opened = FileJournal::open(copy, make_poster(), options);
    if (!opened) expect_damage(opened.error());
    EXPECT_TRUE(!opened || encode(opened->recovered.records) == encode(records));
  });
}

enum class RangeTombstone : std::uint8_t { none, in_level0, in_sorted_run };

class StoreBitFlipTest : public BitFlipTest, public testing::WithParamInterface<RangeTombstone> {
 protected:
  static rocksdb::Options make_options() {
    rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
    options.target_file_size_base = 12'000;
    options.disable_auto_compactions = true;
    options.sst_file_manager = nullptr;
    return options;
  }

  /// Puts or erases every key whose index is a multiple of `step`.
  void change_keys(RocksDatabase& database, ShardId shard, int step) {
    ChangeBatchBuilder builder;
    for (int index = 0; index < key_count; index += step) {
      const std::string key = format_key(index);
      if (random() % 4 == 0) {
        model_[shard].erase(key);
        builder.add({ChangeKind::erase, key});
      } else {
        builder.add({ChangeKind::put, key, model_[shard][key] = draw_bytes(100) + std::string(50, 'x')});
      }
    }
    std::array checkpoints{ShardCheckpoint{shard, {.index = ++applied_indexes_[shard]}, {builder.finish()}}};
    apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
  }

  /// Leaves a sorted run of several tables, and newer tables in level 0.
  void write_original() {
    RocksDatabase database{original, make_options()};
    EXPECT_TRUE(recover_shards(database).empty());
    for (const ShardId shard : shards) change_keys(database, shard, 1);
    // While it exists, a compaction keeps a range tombstone and the keys that it covers.
    const auto snapshot = database.take_snapshot();
    const auto replace_shard = [&] {
      erase_shard(database, shards[1]);
      model_[shards[1]].clear();
      change_keys(database, shards[1], 2);
    };
    if (GetParam() == RangeTombstone::in_sorted_run) replace_shard();
    EXPECT_TRUE(database.compact_all_tables());
    if (GetParam() == RangeTombstone::in_level0) replace_shard();
    for (const ShardId shard : shards) change_keys(database, shard, 7);
  }

  bool is_scan_right(const RocksDatabase& database, ShardId shard, const std::string& begin) {
    Pairs pairs;
    database.scan(make_data_key(shard, begin), make_shard_end_key(shard),
                  [&](std::string_view key, std::string_view value) {
                    return pairs.emplace(key.substr(shard_prefix_size), value).second;
                  });
    return pairs == Pairs{model_[shard].lower_bound(begin), model_[shard].end()};
  }

  bool is_lookup_right(const RocksDatabase& database, ShardId shard, const std::string& key) {
    const auto expected = model_[shard].contains(key) ? std::optional{model_[shard][key]} : std::nullopt;
    std::string value;
    const Store::Lookup lookup = database.try_get(make_data_key(shard, key), value);
    if (lookup == Store::Lookup::needs_io) return database.get(make_data_key(shard, key)) == expected;
    return lookup == Store::Lookup::found ? expected == value : !expected;
  }

  void check_reads(const RocksDatabase& database) {
    for (const ShardId shard : shards) {
      for (int index = 0; index < key_count; ++index) {
        if (index % 70 == 0)
          expect_true_or_damage("a scan", [&] { return is_scan_right(database, shard, format_key(index)); });
        if (index % 5 == 0)
          expect_true_or_damage("a lookup",
                                [&] { return is_lookup_right(database, shard, format_key(index)); });
      }
    }
  }

  /// Returns whether the recovered positions are right.
  bool check_store(const fs::path& directory) {
    RocksDatabase database{directory, make_options()};
    check_reads(database);
    std::map<ShardId, LogIndex> applied_indexes;
    for (const auto& [shard, position] : recover_shards(database)) applied_indexes[shard] = position.index;
    return applied_indexes == applied_indexes_;
  }

  static std::string format_key(int index) { return fmt::format("key{:03}", index); }

  static constexpr int key_count = 200;
  static constexpr std::array shards{ShardId{1}, ShardId{2}, ShardId{3}};

 private:
  std::map<ShardId, Pairs> model_;
  std::map<ShardId, LogIndex> applied_indexes_;
};

TEST_P(StoreBitFlipTest, EachReadIsRightOrReportsDamage) {
  write_original();
  flip_bits(
      6, [&](const fs::path& copy) { expect_true_or_damage("recovery", [&] { return check_store(copy); }); });
}

// Random flips rarely hit the length of a record, which RocksDB then takes for a torn write.
TEST_P(StoreBitFlipTest, AFlipInAnyByteOfTheLastManifestRecordsIsDamageAndDeletesNoTable) {
  write_original();
  const std::vector<fs::path> tables = list_files(".sst");
  const std::string current = PosixFile{original / "CURRENT", O_RDONLY}.read_all();
  const fs::path manifest = original / current.substr(0, current.size() - 1);
  const std::string bytes = PosixFile{manifest, O_RDONLY}.read_all();
  for (std::size_t offset = bytes.size() - 200; offset < bytes.size(); ++offset) {
    overwrite_file(manifest, offset, {static_cast<char>(static_cast<unsigned char>(bytes[offset]) ^ 4U)});
    const auto result = catch_open_error([&] { return check_store(original); });
    ASSERT_TRUE(!result && result.error().kind == OpenError::Kind::damaged) << offset;
    ASSERT_EQ(list_files(".sst"), tables) << offset;
    overwrite_file(manifest, 0, bytes);
    fs::remove(original / "DAMAGED");
  }
  EXPECT_TRUE(check_store(original));
}

TEST_P(StoreBitFlipTest, ACorruptRestartCountOfTheTablePropertiesIsDamage) {
  write_original();
  const fs::path table = list_files(".sst").back();
  const std::string bytes = PosixFile{table, O_RDONLY}.read_all();
  // The properties block and its trailer of 5 bytes precede the metaindex, whose offset is in the footer.
  std::uint64_t metaindex_offset = 0;
  ASSERT_TRUE(Decoder{std::string_view{bytes}.substr(bytes.size() - 52)}.read(metaindex_offset));
  overwrite_file(table, metaindex_offset - 6, "\x80");
  EXPECT_EQ(catch_open_error([&] { return check_store(original); }).error().kind, OpenError::Kind::damaged);
}

// A compaction that dropped an error would make the loss permanent, with valid checksums.
TEST_P(StoreBitFlipTest, ACompactionStopsAtTheFirstBlockOfATableInsideASortedRun) {
  write_original();
  const std::vector<fs::path> tables = list_files(".sst");
  overwrite_file(tables.at(1), 100, "corrupt");
  EXPECT_DEATH(std::ignore = RocksDatabase(original, make_options()).compact_all_tables(),
               "checksum mismatch");
}

INSTANTIATE_TEST_SUITE_P(RangeTombstones, StoreBitFlipTest,
                         testing::Values(RangeTombstone::none, RangeTombstone::in_level0,
                                         RangeTombstone::in_sorted_run));

}  // namespace
}  // namespace fieldlock
