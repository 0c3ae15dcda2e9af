#include "server/storage/rocks_tuning.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <bit>

#include "server/storage/nonblocking_file_system.h"
#include "server/storage/paced_writer.h"
#include "server/storage/shard_blocks.h"
#include "server/storage/table_format.h"

namespace fieldlock {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

rocksdb::BlockBasedTableOptions make_table_options(std::size_t cache_byte_count) {
  constexpr double filter_bits_per_key = 12;
  rocksdb::BlockBasedTableOptions table;
  table.checksum = rocksdb::kXXH3;
  table.format_version = table_format_version;
  table.flush_block_policy_factory = make_shard_block_policy();
  table.block_cache = rocksdb::NewLRUCache(cache_byte_count);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  // Indexes and filters grow with the key count, so they are paged through the cache in small partitions.
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  // The top-level indexes are 0.1% of the store, and level 0 can hold all of it after a catch-up.
  table.metadata_cache_options.top_level_index_pinning = rocksdb::PinningTier::kNone;
  table.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kNone;
  // Only the tables of checkpoints are unpartitioned.
  table.metadata_cache_options.unpartitioned_pinning = rocksdb::PinningTier::kAll;
  return table;
}

void configure_compaction(rocksdb::Options& options, unsigned stagger_index) {
  constexpr unsigned min_trigger_run_count = 9;
  constexpr unsigned trigger_variant_count = 5;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  // Replicas receive the same data, so with one trigger all of them would compact at once.
  options.level0_file_num_compaction_trigger =
      static_cast<int>(min_trigger_run_count + (stagger_index % trigger_variant_count));
  // Levels hold the large sorted runs, which are then split into files of the target size.
  options.num_levels = 16;
  // A compaction holds the filter and the index of its output file in memory: up to a sixth of this size.
  options.target_file_size_base = 64 * mebibyte;
  options.compaction_options_universal.size_ratio = 1;
  options.compaction_options_universal.min_merge_width = 6;
  options.compaction_options_universal.max_size_amplification_percent = 400;
  // By default either becomes 30 days, and all replicas would then rewrite their whole stores at once.
  options.ttl = 0;
  options.periodic_compaction_seconds = 0;
  // Small compactions must continue beside one that takes minutes.
  options.max_background_jobs = 4;
  options.writable_file_max_buffer_size = PacedWriter::slice_byte_count;
}

/// On a file system that discards freed blocks, unlinking a large file stalls the journal's syncs.
std::shared_ptr<rocksdb::SstFileManager> make_gradual_deleter(rocksdb::Env* environment) {
  constexpr std::int64_t deleted_bytes_per_second = 256 * mebibyte;
  constexpr std::uint64_t truncated_byte_count = 4 * mebibyte;
  // A full compaction leaves as many obsolete bytes as live ones.
  constexpr double max_obsolete_to_live_ratio = 2;
  return std::shared_ptr<rocksdb::SstFileManager>{rocksdb::NewSstFileManager(
      environment, /*info_log=*/nullptr, /*trash_dir=*/{}, deleted_bytes_per_second,
      /*delete_existing_trash=*/false, /*status=*/nullptr, max_obsolete_to_live_ratio, truncated_byte_count)};
}

}  // namespace

std::size_t get_compaction_readahead_bytes(std::size_t level0_file_count) {
  constexpr std::size_t total_bytes = 16 * mebibyte;
  constexpr std::size_t min_bytes = mebibyte / 64;
  constexpr std::size_t max_bytes = mebibyte / 4;
  return std::clamp(std::bit_floor(total_bytes / (level0_file_count + 1)), min_bytes, max_bytes);
}

rocksdb::Options make_checkpoint_options(rocksdb::Options options) {
  rocksdb::BlockBasedTableOptions table =
      *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.index_type = rocksdb::BlockBasedTableOptions::kBinarySearch;
  table.partition_filters = false;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

rocksdb::Options make_rocks_options(std::size_t cache_byte_count, unsigned stagger_index) {
  static const std::unique_ptr<rocksdb::Env> environment =
      rocksdb::NewCompositeEnv(make_nonblocking_file_system());
  rocksdb::Options options;
  options.env = environment.get();
  options.create_if_missing = true;
  options.compression = rocksdb::kLZ4Compression;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(cache_byte_count)));
  options.table_properties_collector_factories.push_back(make_shard_collector());
  configure_compaction(options, stagger_index);
  options.sst_file_manager = make_gradual_deleter(options.env);
  // A lookup on the event loop must neither open nor delete a file.
  options.max_open_files = -1;
  options.avoid_unnecessary_blocking_io = true;
  options.max_file_opening_threads = 4;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * mebibyte;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.max_log_file_size = mebibyte;
  options.keep_log_file_num = 4;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

}  // namespace fieldlock
