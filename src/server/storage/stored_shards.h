#pragma once

// Blocking operations on the shards in a database. Each throws on failure.

#include <limits>
#include <span>

#include "server/storage/rocks_database.h"
#include "server/storage/staged_tables.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Checks the format version, raises it to the current one, erases the shards that a repair has left
/// incomplete, and returns the shards' positions.
[[nodiscard]] RecoveredStore recover_shards(RocksDatabase& database);

/// As recover_shards, but it changes nothing.
[[nodiscard]] RecoveredStore read_positions(const RocksDatabase& database);

/// Returns the zero position for a shard without state.
[[nodiscard]] AppliedPosition read_position(const RocksDatabase& database, ShardId shard,
                                            const rocksdb::ReadOptions& options);

/// Positions sort after all data keys, in the order of shards.
void stage_position(StagedTables& tables, ShardId shard, const AppliedPosition& position);

using KeyVisitor = absl::FunctionRef<void(ShardId shard, std::string_view key)>;

/// Sorts `checkpoints` by shard, and applies them atomically. `on_put` gets each key that will have a value.
/// For each multiple of `part_bytes` in the payloads, one thread stages a range of shards, so `on_put` may
/// run concurrently for different shards.
void apply_checkpoints(RocksDatabase& database, std::span<ShardCheckpoint> checkpoints, KeyVisitor on_put,
                       std::size_t part_bytes = std::numeric_limits<std::size_t>::max());

/// Atomically deletes a shard's keys and position. Returns whether it had any.
bool erase_shard(RocksDatabase& database, ShardId shard);

}  // namespace fieldlock
