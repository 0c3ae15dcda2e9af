#include "server/storage/rocks_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <random>
#include <set>
#include <thread>

#include "common/base/codec.h"
#include "server/storage/posix_file.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/staged_tables.h"
#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

using testing::ElementsAre;

constexpr ShardId shard{255};
constexpr ShardId next_shard{256};

class RocksStoreTest : public StoreFixture {
 protected:
  void expect_open_error(OpenError::Kind kind) {
    const auto opened = RocksStore::open(get_directory(), make_poster());
    ASSERT_FALSE(opened);
    EXPECT_EQ(opened.error().kind, kind) << opened.error().message;
  }

  /// Closes the store, and returns the table file that holds the keys "key0" and on.
  std::filesystem::path write_large_table() {
    write_checkpoint({make_checkpoint(shard, 1, make_pairs("key", 100'000))});
    close_store();
    return list_files(".sst").back();
  }
};

TEST_F(RocksStoreTest, SeparatesShardsAndRecoversPositions) {
  write_checkpoint(
      {make_checkpoint(next_shard, 7, {{"", "2"}, {"a", "3"}}), make_checkpoint(shard, 5, {{"a", "1"}})});
  write_checkpoint({make_checkpoint(shard, 6, {})});
  write_checkpoint({});
  const RecoveredStore recovered = reopen_store();
  EXPECT_EQ(recovered.size(), 2);
  EXPECT_EQ(recovered.at(shard).index, 6);
  EXPECT_EQ(recovered.at(next_shard).index, 7);
  EXPECT_EQ(recovered.at(next_shard).term, Term{1});
  EXPECT_THAT(read_values(shard, {"", "a"}), ElementsAre(std::nullopt, "1"));
  EXPECT_THAT(read_values(next_shard, {"a", ""}), ElementsAre("3", "2"));
}

TEST_F(RocksStoreTest, WritesALargeCheckpointOnSeveralThreads) {
  close_store();
  const Pairs pairs = make_pairs("key", 1000);
  std::vector<ShardCheckpoint> checkpoints;
  for (std::uint16_t index = 0; index < 8; ++index)
    checkpoints.push_back(make_checkpoint(ShardId{index}, 1, pairs));
  const std::size_t shard_bytes = checkpoints.front().payloads.front()->size();
  {
    RocksDatabase database{get_directory(), make_rocks_options(std::size_t{1} << 20U, 0)};
    const auto count_threads = [&](std::size_t part_bytes) {
      std::vector<std::thread::id> thread_ids(checkpoints.size());
      const auto record_thread = [&](ShardId key_shard, std::string_view /*key*/) {
        thread_ids.at(std::to_underlying(key_shard)) = std::this_thread::get_id();
      };
      apply_checkpoints(database, checkpoints, record_thread, part_bytes);
      return std::set(thread_ids.begin(), thread_ids.end()).size();
    };
    EXPECT_EQ(count_threads(5 * shard_bytes), 1U);
    for (ShardCheckpoint& checkpoint : checkpoints)
      checkpoint = make_checkpoint(checkpoint.shard, 2, make_pairs("new", 1000));
    EXPECT_EQ(count_threads(1), 4U);
  }
  const RecoveredStore recovered = reopen_store();
  for (const ShardCheckpoint& checkpoint : checkpoints) {
    EXPECT_EQ(recovered.at(checkpoint.shard).index, 2);
    EXPECT_EQ(scan_pairs(checkpoint.shard, "new"), make_pairs("new", 1000));
  }
}

TEST_F(RocksStoreTest, ReaderUsesItsOwnPosterAndCancelsItsCallbacksWhenDestroyed) {
  write_checkpoint({make_checkpoint(shard, 1, {{"key", "value"}})});
  std::atomic<int> post_count = 0;
  auto reader = get_store().open_reader([&post_count, poster = make_poster()](Action action) {
    ++post_count;
    poster(std::move(action));
  });
  using Values = std::vector<std::optional<std::string>>;
  EXPECT_EQ(wait_for_result<Values>([&](auto on_read) { reader->get(shard, {"key"}, on_read); }),
            Values{"value"});
  EXPECT_EQ(post_count, 1);

  reader->get(shard, {"key"}, [](const Values& /*values*/) { ADD_FAILURE() << "a cancelled callback ran"; });
  Action completion = wait_for_action();
  reader.reset();
  completion();
}

TEST_F(RocksStoreTest, ScansWithinBoundsAndLimit) {
  write_checkpoint({make_checkpoint(shard, 1, {{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}})});
  EXPECT_EQ(scan_pairs(shard, "b", "d"), (Pairs{{"b", "2"}, {"c", "3"}}));
  EXPECT_EQ(scan_pairs(shard, "b", "z", 1), (Pairs{{"b", "2"}}));
  EXPECT_EQ(scan_pairs(shard, "b", "z", 0), Pairs{});
  EXPECT_EQ(scan_pairs(shard, "d", "b"), Pairs{});
}

TEST_F(RocksStoreTest, MatchesAModelThroughCompactions) {
  constexpr LogIndex checkpoint_count = 3 * LogIndex{max_level0_file_count};
  std::mt19937 random{1};
  Pairs model;
  for (LogIndex index = 1; index <= checkpoint_count; ++index) {
    ShardCheckpoint checkpoint{.shard = shard, .position = {.index = index}};
    for (int change_index = 0; change_index < 300; ++change_index) {
      const std::string key = std::to_string(random() % 500);
      if (random() % 2 == 0) {
        const auto [entry, is_new] = model.insert_or_assign(key, std::to_string(random()));
        checkpoint.payloads.push_back(
            make_batch({{is_new ? ChangeKind::insert : ChangeKind::put, key, entry->second}}));
      } else if (model.erase(key) != 0) {
        checkpoint.payloads.push_back(make_batch({{ChangeKind::erase, key}}));
      }
    }
    write_checkpoint({checkpoint});
    ASSERT_EQ(scan_pairs(shard), model) << index;
  }
  EXPECT_EQ(reopen_store().at(shard).index, checkpoint_count);
  EXPECT_EQ(scan_pairs(shard), model);
}

TEST_F(RocksStoreTest, TryGetReadsANewCheckpointFromThePageCache) {
  const Pairs pairs = make_pairs("key", 20'000);
  write_checkpoint({make_checkpoint(shard, 1, pairs)});
  std::string value;
  for (const auto& [key, expected] : pairs) {
    ASSERT_EQ(get_store().try_get(shard, key, value), Store::Lookup::found) << key;
    ASSERT_EQ(value, expected);
    ASSERT_EQ(get_store().try_get(shard, key + "x", value), Store::Lookup::absent) << key;
  }
}

TEST_F(RocksStoreTest, TryGetNeverReportsAnEvictedKeyAsAbsent) {
  const PosixFile table{write_large_table(), O_RDONLY};
  reopen_store();
  int miss_count = 0;
  std::string value;
  for (const auto& [key, expected] : make_pairs("key", 1000)) {
    ASSERT_EQ(::posix_fadvise(table.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED), 0);
    const Store::Lookup lookup = get_store().try_get(shard, key, value);
    ASSERT_NE(lookup, Store::Lookup::absent) << key;
    miss_count += lookup == Store::Lookup::needs_io ? 1 : 0;
    ASSERT_EQ(lookup == Store::Lookup::found ? value : read_values(shard, {key}).at(0), expected);
  }
  EXPECT_GT(miss_count, 0);
}

TEST_F(RocksStoreTest, ReportsATruncatedTable) {
  std::filesystem::resize_file(write_large_table(), 1000);
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(RocksStoreTest, ReportsAMissingTable) {
  std::filesystem::remove(write_large_table());
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(RocksStoreTest, ReportsAMissingCurrentFile) {
  write_large_table();
  std::filesystem::remove(get_directory() / "CURRENT");
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(RocksStoreTest, StopsAtACorruptBlockAndReportsItAtTheNextOpen) {
  overwrite_file(write_large_table(), 100, "corrupt");
  EXPECT_DEATH((reopen_store(), read_values(shard, {"key0"})), "checksum mismatch");
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(RocksStoreTest, RefusesANewerFormatVersion) {
  close_store();
  {
    RocksDatabase database{get_directory(), make_rocks_options(RocksStoreOptions{}.cache_byte_count)};
    StagedTables tables{database};
    tables.put(format_version_key, encode(store_format_version + 1));
    tables.commit();
  }
  expect_open_error(OpenError::Kind::incompatible);
}

TEST_F(RocksStoreTest, ReadsFormatVersion1AndRaisesIt) {
  write_checkpoint({make_checkpoint(shard, 1, {{"a", "1"}})});
  close_store();
  const rocksdb::Options options = make_rocks_options(RocksStoreOptions{}.cache_byte_count);
  {
    RocksDatabase database{get_directory(), options};
    StagedTables tables{database};
    tables.put(format_version_key, encode(std::uint64_t{1}));
    tables.commit();
  }
  reopen_store();
  EXPECT_EQ(scan_pairs(shard), (Pairs{{"a", "1"}}));
  close_store();
  EXPECT_EQ((RocksDatabase{get_directory(), options}.get(format_version_key)), encode(std::uint64_t{5}));
}

TEST_F(RocksStoreTest, StartsNoCompactionByAge) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator{get_directory()}) {
    // This file has the options after RocksDB has replaced their defaults.
    if (!entry.path().filename().string().starts_with("OPTIONS-")) continue;
    const std::string options = PosixFile{entry.path(), O_RDONLY}.read_all();
    EXPECT_TRUE(options.contains(" ttl=0\n"));
    EXPECT_TRUE(options.contains(" periodic_compaction_seconds=0\n"));
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

TEST_F(RocksStoreTest, RefusesADirectoryInUse) { expect_open_error(OpenError::Kind::io); }

TEST_F(RocksStoreTest, SkipsAPostedCallbackAfterDestruction) {
  bool has_run = false;
  get_store().write_checkpoint({make_checkpoint(shard, 1, {{"a", "1"}})}, [&] { has_run = true; });
  Action completion = wait_for_action();
  close_store();
  completion();
  EXPECT_FALSE(has_run);
}

}  // namespace
}  // namespace fieldlock
