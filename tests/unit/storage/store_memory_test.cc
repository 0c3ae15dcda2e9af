// The memory of a store does not grow with its size.

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/table.h>

#include "server/storage/rocks_tuning.h"
#include "server/storage/staged_tables.h"
#include "server/storage/table_file.h"
#include "unit/storage/storage_fixture.h"

namespace fieldlock {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

std::int64_t get_heap_bytes() {
  const struct mallinfo2 heap = ::mallinfo2();
  return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

/// Records the size of the heap when a compaction has opened its inputs.
struct HeapSampler final : rocksdb::CompactionFilter {
  [[nodiscard]] const char* Name() const override { return "HeapSampler"; }
  bool Filter(int /*level*/, const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/,
              std::string* /*new_value*/, bool* /*is_changed*/) const override {
    if (heap_bytes == 0) heap_bytes = get_heap_bytes();
    return false;
  }
  mutable std::atomic<std::int64_t> heap_bytes = 0;
};

class StoreMemoryTest : public StorageFixture {
 protected:
  void SetUp() override {
    StorageFixture::SetUp();
    if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer has replaced the allocator";
    options.compression = rocksdb::kNoCompression;
    options.disable_auto_compactions = true;
    options.sst_file_manager = nullptr;
  }

  static void ingest_pairs(RocksDatabase& database, int pair_count, std::size_t value_bytes) {
    StagedTables tables{database};
    for (int index = 0; index < pair_count; ++index)
      tables.put(fmt::format("key{:06}", index), std::string(value_bytes, 'v'));
    tables.commit();
  }

  rocksdb::Options options = make_rocks_options(8 * mebibyte);
};

TEST_F(StoreMemoryTest, AnOpenTableHoldsNoPageChecksums) {
  {
    RocksDatabase database{get_directory(), options};
    ingest_pairs(database, 1000, 32'000);
  }
  const std::filesystem::path path = list_files(".sst").at(0);
  const std::int64_t initial_bytes = get_heap_bytes();
  const TableFile table{path};
  EXPECT_LT(get_heap_bytes() - initial_bytes, 8000) << "the checksums have 32 KB";
}

TEST_F(StoreMemoryTest, CompactedTablesPinNoBlocks) {
  options.target_file_size_base = mebibyte;
  {
    RocksDatabase database{get_directory(), options};
    ingest_pairs(database, 50'000, 50);
    ASSERT_TRUE(database.compact_all_tables());
  }
  const auto& cache = options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->block_cache;
  const RocksDatabase database{get_directory(), options};
  ASSERT_TRUE(database.get("key000001"));
  // RocksDB pins one entry for its statistics.
  EXPECT_LT(cache->GetPinnedUsage(), 200);
}

TEST_F(StoreMemoryTest, TheInputsOfACompactionShareOneReadaheadBudget) {
  const HeapSampler sampler;
  options.compaction_filter = &sampler;
  options.target_file_size_base = 1000;
  RocksDatabase database{get_directory(), options};
  ingest_pairs(database, 400, 5000);
  ASSERT_GE(list_files(".sst").size(), 200);
  const std::int64_t initial_bytes = get_heap_bytes();
  ASSERT_TRUE(database.compact_all_tables());
  ASSERT_GT(sampler.heap_bytes, 0);
  EXPECT_LT(sampler.heap_bytes - initial_bytes, 24 * mebibyte);
}

}  // namespace
}  // namespace fieldlock
