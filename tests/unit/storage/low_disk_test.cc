#include <fcntl.h>
#include <sys/mount.h>

#include <random>
#include <thread>

#include "server/storage/disk_reserve.h"
#include "server/storage/file_journal.h"
#include "server/storage/posix_file.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/space_manager.h"
#include "server/storage/store_keys.h"
#include "server/storage/store_repair.h"
#include "server/storage/stored_shards.h"
#include "unit/storage/store_fixture.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;

/// Returns 8 MiB that do not compress.
std::string make_large_value() {
  std::string value(8 * mebibyte, '\0');
  std::ranges::generate(value, [random = std::minstd_rand{1}]() mutable {  // NOLINT(cert-msc*)
    return static_cast<char>(random() >> 8U);
  });
  return value;
}

/// The directory is a tmpfs.
class LowDiskTest : public StorageFixture {
 protected:
  void SetUp() override {
    StorageFixture::SetUp();
    fs::create_directory(get_directory());
    if (::mount("tmpfs", get_directory().c_str(), "tmpfs", 0, "size=256m") != 0)
      GTEST_SKIP() << "needs the right to mount";
  }

  void TearDown() override {
    ::umount2(get_directory().c_str(), MNT_DETACH);
    StorageFixture::TearDown();
  }

  /// Takes space as another program would.
  void fill_disk(std::uint64_t available_bytes) {
    const PosixFile file{get_directory() / "filler", O_WRONLY | O_CREAT};
    for (std::uint64_t bytes = 0; (bytes = fs::space(get_directory()).available) > available_bytes;) {
      if (file.try_allocate(filler_bytes_, bytes - available_bytes)) filler_bytes_ += bytes - available_bytes;
    }
  }

 private:
  std::uint64_t filler_bytes_ = 0;
};

// As tests/reproductions/idle_server_fills_low_disk.py.
TEST_F(LowDiskTest, SmallTablesAreMergedWithoutRoomToCompactTheStore) {
  constexpr ShardId shard{1};
  RocksDatabase database{get_directory() / "store", make_rocks_options(8 * mebibyte)};
  database.set_automatic_compaction(false);
  const auto write_pair = [&](LogIndex index, const std::string& key, const std::string& value) {
    std::array checkpoints{make_checkpoint(shard, index, {{key, value}})};
    apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
    return database.get_live_bytes();
  };
  const std::string large_value = make_large_value();
  const std::uint64_t large_table_bytes = write_pair(1, "large", large_value);
  const std::uint64_t table_bytes = write_pair(2, "small", "") - large_table_bytes;
  fill_disk(6 * mebibyte);
  const SpaceManager space_manager{database, {}, RocksStoreOptions{}.margin_bytes, {}};
  for (LogIndex index = 3; index <= 40; ++index) write_pair(index, "small", std::to_string(index));
  while (database.get_live_bytes() > large_table_bytes + (10 * table_bytes))
    std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(database.get(make_data_key(shard, "large")) == large_value);
  EXPECT_EQ(database.get(make_data_key(shard, "small")), "40");
}

// As tests/reproductions/repair_never_ends_on_low_disk.py.
TEST_F(LowDiskTest, ARepairFailsWithoutRoomToReplaceTheLostShards) {
  const fs::path store = get_directory() / "store";
  {
    RocksDatabase database{store, make_rocks_options(8 * mebibyte)};
    // The estimate of a shard's size omits its last block.
    std::array checkpoints{make_checkpoint(ShardId{1}, 1, {{"large", make_large_value()}, {"small", ""}})};
    apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
  }
  overwrite_file(list_files(".sst").at(0), mebibyte, "corrupt");
  fill_disk(20 * mebibyte);
  EXPECT_TRUE(repair_store(store, true));
  fill_disk(12 * mebibyte);
  EXPECT_FALSE(repair_store(store, true));
}

// As tests/reproductions/reserve_useless_on_ext4.py.
TEST_F(LowDiskTest, TheJournalContinuesAndBothReopenWithoutAnyAvailableBlock) {
  refill_reserved_files(get_directory() / disk_reserve_name, fs::space(get_directory()));
  std::size_t record_count = 0;
  for (const std::size_t batch_count : {1000, 100}) {
    const auto store = RocksStore::open(get_directory() / "store", make_poster());
    ASSERT_TRUE(store) << store.error().message;
    // Without a failure handler, the preparation of a segment aborts instead of waiting.
    const auto opened = FileJournal::open(get_directory() / "journal", make_poster());
    ASSERT_TRUE(opened) << opened.error().message;
    EXPECT_EQ(opened->recovered.records.size(), record_count);
    for (std::size_t index = 0; index < batch_count; ++index, ++record_count) {
      opened->journal->append(VoteRecord{});
      wait_for_completion([&](Action on_synced) { opened->journal->sync(std::move(on_synced)); });
      fill_disk(0);
    }
  }
}

}  // namespace
}  // namespace fieldlock
