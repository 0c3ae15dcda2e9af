#include "server/storage/snapshot_plan.h"

#include <algorithm>
#include <climits>

#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

/// Returns a key about `byte_count` stored bytes after `begin_key`, and greater than it. It bisects the key
/// space bit by bit, and reads only indexes.
std::string find_split_key(const RocksDatabase& database, ShardId shard, std::string_view begin_key,
                           std::uint64_t byte_count) {
  // Covers a row's kind, its directory and its name hash.
  constexpr std::size_t significant_byte_count = 16;
  std::string key = make_data_key(shard, std::string(significant_byte_count, '\0'));
  for (std::size_t bit = 0; bit < significant_byte_count * CHAR_BIT; ++bit) {
    char& byte = key[shard_prefix_size + (bit / CHAR_BIT)];
    const char previous_byte = byte;
    byte = static_cast<char>(static_cast<unsigned char>(byte) | (0x80U >> (bit % CHAR_BIT)));
    if (key > begin_key && database.estimate_stored_bytes(begin_key, key) >= byte_count) byte = previous_byte;
  }
  return std::max(make_prefix_end_key(key), std::string{begin_key} + '\0');
}

/// Returns `end_key` if the range is empty.
std::string find_first_key(const SnapshotPlan& plan, std::string_view begin_key, const std::string& end_key) {
  std::string first_key = end_key;
  const auto take_key = [&](std::string_view key, std::string_view /*value*/) {
    first_key = key;
    return false;
  };
  plan.database->scan(begin_key, end_key, take_key, plan.make_read_options());
  return first_key;
}

}  // namespace

rocksdb::ReadOptions SnapshotPlan::make_read_options() const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot.get();
  options.fill_cache = false;
  return options;
}

SnapshotPlan plan_snapshot(const RocksDatabase& database, ShardId shard, std::size_t max_segment_bytes) {
  SnapshotPlan plan{.database = &database, .snapshot = database.take_snapshot()};
  plan.position = read_position(database, shard, plan.make_read_options());
  const std::string end_key = make_shard_end_key(shard);
  // Inodes take longer per byte than names, so each thread gets several segments.
  const std::uint64_t segment_bytes = std::clamp<std::uint64_t>(
      database.estimate_stored_bytes(make_data_key(shard), end_key) / (4 * max_concurrent_segment_count),
      max_segment_bytes / 8, max_segment_bytes);
  plan.boundary_keys.push_back(find_first_key(plan, make_data_key(shard), end_key));
  // Each SegmentCursor verifies its own range, and none has this one.
  database.verify_pair_count(make_data_key(shard), plan.boundary_keys.front(), 0, plan.make_read_options());
  while (plan.boundary_keys.back() != end_key) {
    const std::string begin_key = plan.boundary_keys.back();
    const bool is_last = database.estimate_stored_bytes(begin_key, end_key) <= segment_bytes;
    const std::string split_key =
        is_last ? end_key : find_split_key(database, shard, begin_key, segment_bytes);
    plan.boundary_keys.push_back(find_first_key(plan, split_key, end_key));
  }
  return plan;
}

}  // namespace fieldlock
