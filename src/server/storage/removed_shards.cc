#include "server/storage/removed_shards.h"

#include <algorithm>
#include <utility>

#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

struct ShardTables {
  std::set<std::uint64_t> idle_numbers;
  bool is_compacting = false;
};

bool is_removed(const RocksDatabase& database, ShardId shard) {
  return read_position(database, shard, {}).index == 0;
}

ShardTables list_shard_tables(const RocksDatabase& database, ShardId shard) {
  ShardTables tables;
  for (const auto& table : database.list_tables_within(make_data_key(shard), make_shard_end_key(shard))) {
    if (table.being_compacted) {
      tables.is_compacting = true;
    } else {
      tables.idle_numbers.insert(table.file_number);
    }
  }
  return tables;
}

}  // namespace

void RemovedShards::add_shard(ShardId shard) {
  const std::scoped_lock lock{mutex_};
  added_removals_[shard] = {.sequence = database_.get_sequence()};
}

bool RemovedShards::delete_tables() {
  {
    const std::scoped_lock lock{mutex_};
    for (auto& [shard, removal] : std::exchange(added_removals_, {})) removals_[shard] = std::move(removal);
  }
  bool has_deleted = false;
  for (auto position = removals_.begin(); position != removals_.end() && !database_.is_shutting_down();) {
    auto& [shard, removal] = *position;
    const Progress progress = advance_removal(shard, removal);
    has_deleted = has_deleted || progress == Progress::deleted;
    position = progress == Progress::finished ? removals_.erase(position) : std::next(position);
  }
  return has_deleted;
}

RemovedShards::Progress RemovedShards::advance_removal(ShardId shard, Removal& removal) {
  if (!is_removed(database_, shard)) return Progress::finished;
  if (database_.get_oldest_visible_sequence() < removal.sequence) return Progress::waiting;
  const ShardTables tables = list_shard_tables(database_, shard);
  if (std::ranges::includes(removal.retained_tables, tables.idle_numbers))
    return tables.is_compacting ? Progress::waiting : Progress::finished;
  if (!delete_shard_tables(shard)) return Progress::finished;
  removal.retained_tables = list_shard_tables(database_, shard).idle_numbers;
  return Progress::deleted;
}

bool RemovedShards::delete_shard_tables(ShardId shard) {
  // Without a new compaction, all that is ingested from now on stays in level 0, where no table is deleted.
  database_.set_automatic_compaction(false);
  // A compaction may have moved the first tombstone into a table that is deleted, while other tables keep
  // rows.
  StagedTables tombstone{database_};
  tombstone.erase_range(make_data_key(shard), make_shard_end_key(shard));
  if (!tombstone.commit_if([&] { return is_removed(database_, shard); })) return false;
  database_.delete_tables_within(make_data_key(shard), make_shard_end_key(shard));
  return true;
}

}  // namespace fieldlock
