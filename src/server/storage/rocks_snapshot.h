#pragma once

// Streams a shard's state between stores. A segment is one table file.

#include <memory>

#include "server/storage/job_dispatcher.h"
#include "server/storage/range_filters.h"
#include "server/storage/rocks_database.h"
#include "server/storage/space_manager.h"
#include "server/storage/store.h"

namespace fieldlock {

/// What readers and writers borrow from their store.
struct SnapshotContext {
  RocksDatabase* database = nullptr;
  WorkerPool* read_threads = nullptr;
  WorkerPool* write_thread = nullptr;  ///< Has one thread, so jobs run in order.
  const CompletionPoster* poster = nullptr;
  RangeFilters* filters = nullptr;
  SpaceManager* space_manager = nullptr;
  std::size_t max_segment_bytes = 0;
};

/// Blocks. The result is for the event loop.
[[nodiscard]] std::unique_ptr<SnapshotReader> open_rocks_snapshot_reader(const SnapshotContext& context,
                                                                         ShardId shard);

[[nodiscard]] std::unique_ptr<SnapshotWriter> make_rocks_snapshot_writer(const SnapshotContext& context,
                                                                         ShardId shard,
                                                                         std::uint64_t snapshot_id);

}  // namespace fieldlock
