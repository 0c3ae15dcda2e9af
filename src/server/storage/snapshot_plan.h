#pragma once

#include <memory>
#include <string>
#include <vector>

#include "server/storage/rocks_database.h"

namespace fieldlock {

/// Segments of one snapshot that are read at once, each on its own thread.
inline constexpr std::size_t max_concurrent_segment_count = 4;

/// A shard at one RocksDB snapshot, divided into segments that can be read independently. None is empty.
struct SnapshotPlan {
  const RocksDatabase* database = nullptr;
  std::shared_ptr<const rocksdb::Snapshot> snapshot;
  AppliedPosition position;
  /// The first key of each segment, and then the end of the shard.
  std::vector<std::string> boundary_keys;

  [[nodiscard]] std::size_t get_segment_count() const { return boundary_keys.size() - 1; }
  [[nodiscard]] rocksdb::ReadOptions make_read_options() const;
};

/// Blocks and throws. Segments have about `max_segment_bytes`, or down to an eighth of that in a small shard.
[[nodiscard]] SnapshotPlan plan_snapshot(const RocksDatabase& database, ShardId shard,
                                         std::size_t max_segment_bytes);

}  // namespace fieldlock
