#pragma once

#include <atomic>
#include <memory>

#include "server/storage/job_dispatcher.h"
#include "server/storage/rocks_database.h"
#include "server/storage/store_view.h"

namespace fieldlock {

/// Blocks. The result is for the event loop, and runs its jobs on `threads`. A job that finds damage sets
/// `has_deferred_damage`, which must outlive `threads`.
[[nodiscard]] std::unique_ptr<StoreView> open_rocks_view(const RocksDatabase& database, ShardId shard,
                                                         WorkerPool& threads, const CompletionPoster& poster,
                                                         std::atomic<bool>& has_deferred_damage);

}  // namespace fieldlock
