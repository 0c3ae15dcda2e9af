#include "server/storage/range_scan.h"

#include <rocksdb/table_properties.h>

#include <memory>
#include <tuple>

#include "server/storage/nonblocking_file_system.h"

namespace fieldlock {

// An iterator that applies range tombstones can drop an error and continue without the rest of that sorted
// run. One that ignores them reports every error, so it drives the scan. If it opens a table with a range
// tombstone, an iterator of the first kind follows it through the same blocks and selects the live keys.
rocksdb::Status scan_range(rocksdb::DB& database, rocksdb::ReadOptions options, std::string_view begin,
                           std::string_view end, PairSource::Visitor visit,
                           std::optional<std::string>& resume_key) {
  const rocksdb::Slice upper_bound{end};
  options.iterate_upper_bound = &upper_bound;
  bool has_range_tombstones = false;
  rocksdb::ReadOptions unfiltered_options = options;
  unfiltered_options.ignore_range_deletions = true;
  options.max_skippable_internal_keys = 0;
  // A table's key range includes its tombstones, so it is opened before any key that they cover is reached.
  unfiltered_options.table_filter = [&](const rocksdb::TableProperties& table) {
    has_range_tombstones = has_range_tombstones || table.num_range_deletions > 0;
    return true;
  };
  std::ignore = take_table_read_error();
  const std::unique_ptr<rocksdb::Iterator> all_pairs{database.NewIterator(unfiltered_options)};
  std::unique_ptr<rocksdb::Iterator> live_pairs;
  const auto is_live = [&](const rocksdb::Slice& key) {
    if (!has_range_tombstones) return true;
    if (!live_pairs) {
      live_pairs.reset(database.NewIterator(options));
      live_pairs->Seek(key);
    }
    while (live_pairs->Valid() && live_pairs->key().compare(key) < 0) live_pairs->Next();
    return live_pairs->Valid() && live_pairs->key() == key;
  };
  for (all_pairs->Seek(begin); all_pairs->Valid(); all_pairs->Next()) {
    if (is_live(all_pairs->key()) &&
        !visit(all_pairs->key().ToStringView(), all_pairs->value().ToStringView()))
      break;
  }
  if (unfiltered_options.max_skippable_internal_keys > 0 && all_pairs->status().IsIncomplete()) {
    const rocksdb::Status status =
        all_pairs->GetProperty("rocksdb.iterator.internal-key", &resume_key.emplace());
    if (!status.ok()) return status;
  } else if (!all_pairs->status().ok()) {
    return all_pairs->status();
  }
  if (live_pairs && !live_pairs->status().ok()) return live_pairs->status();
  // A read may have failed for live_pairs only.
  return take_table_read_error();
}

}  // namespace fieldlock
