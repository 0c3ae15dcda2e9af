#pragma once

#include <memory>

#include "server/storage/job_dispatcher.h"
#include "server/storage/rocks_database.h"
#include "server/storage/store_view.h"

namespace fieldlock {

/// Blocks. The result is for the event loop, and runs its jobs on `threads`.
[[nodiscard]] std::unique_ptr<StoreView> open_rocks_view(const RocksDatabase& database, ShardId shard,
                                                         WorkerPool& threads, const CompletionPoster& poster);

}  // namespace fieldlock
