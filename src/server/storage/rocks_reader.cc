#include "server/storage/rocks_reader.h"

#include <algorithm>
#include <utility>

#include "server/storage/store_keys.h"

namespace fieldlock {

StoreReader::Lookup RocksReader::try_get(ShardId shard, std::string_view key, std::string& value) {
  if (filters_.excludes_key(shard, key)) return Lookup::absent;
  assign_data_key(key_buffer_, shard, key);
  const Lookup lookup = database_.try_get(key_buffer_, value);
  if (lookup == Lookup::absent) filters_.record_absent_key(shard, key);
  return lookup;
}

void RocksReader::get(ShardId shard, std::vector<std::string> keys,
                      std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) {
  auto read_values = [&database = database_, &timer = read_threads_.timer, shard, keys = std::move(keys)] {
    const ReadTimer::Scope timer_scope{timer};
    std::vector<std::optional<std::string>> values;
    values.reserve(keys.size());
    for (const std::string& key : keys) values.push_back(database.get(make_data_key(shard, key)));
    return values;
  };
  dispatcher_.dispatch(read_threads_.point_reads, std::move(read_values), std::move(on_read),
                       std::to_underlying(shard));
}

struct RocksReader::Scan {
  /// Returns whether the scan is complete.
  bool read_pairs(const RocksDatabase& database) {
    constexpr std::uint64_t max_skipped_key_count = 4096;  // About 1 ms.
    if (limit == 0) return true;
    if (!snapshot) snapshot = database.take_snapshot();
    rocksdb::ReadOptions options;
    options.snapshot = snapshot.get();
    options.max_skippable_internal_keys = is_stuck ? 0 : max_skipped_key_count;
    const auto add_pair = [&](std::string_view key, std::string_view value) {
      pairs.push_back({.key = std::string{key.substr(shard_prefix_size)}, .value = std::string{value}});
      return pairs.size() < limit;
    };
    std::optional<std::string> resume_key = database.scan_until_gap(begin_key, end_key, add_pair, options);
    if (!resume_key) {
      snapshot.reset();
      return true;
    }
    if (!pairs.empty()) resume_key = std::max(*resume_key, make_data_key(shard, pairs.back().key + '\0'));
    is_stuck = *resume_key <= begin_key;
    begin_key = std::max(begin_key, *resume_key);
    return false;
  }

  ShardId shard{};
  std::string begin_key;
  std::string end_key;
  std::size_t limit = 0;
  bool is_stuck = false;  ///< All skipped keys were versions of `begin_key`.
  std::shared_ptr<const rocksdb::Snapshot> snapshot;
  std::vector<KeyValue> pairs;
};

void RocksReader::scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
                       std::move_only_function<void(std::vector<KeyValue>)> on_read) {
  continue_scan(
      std::make_shared<Scan>(Scan{shard, make_data_key(shard, begin), make_data_key(shard, end), limit}),
      std::move(on_read));
}

void RocksReader::continue_scan(std::shared_ptr<Scan> scan,
                                std::move_only_function<void(std::vector<KeyValue>)> on_read) {
  dispatcher_.dispatch(
      read_threads_.scans,
      [&database = database_, &timer = read_threads_.timer, scan] {
        const ReadTimer::Scope timer_scope{timer};
        return scan->read_pairs(database);
      },
      [this, scan, on_read = std::move(on_read)](bool is_complete) mutable {
        if (is_complete) return on_read(std::move(scan->pairs));
        continue_scan(std::move(scan), std::move(on_read));
      },
      std::to_underlying(scan->shard));
}

}  // namespace fieldlock
