#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>

#include "server/storage/rocks_database.h"

namespace fieldlock {

/// Deletes the tables that hold only rows of shards that the server has given away. Unlike a compaction, that
/// needs no space. A snapshot or a running compaction can prevent it for minutes, so it is repeated.
class RemovedShards {
 public:
  explicit RemovedShards(RocksDatabase& database) : database_(database) {}

  /// Notes that the stored position of `shard` is 0. Any thread may call it.
  void add_shard(ShardId shard);
  /// Returns whether it deleted a table. It may leave automatic compaction disabled. Only the thread that
  /// enables it and that starts manual compactions may call it.
  [[nodiscard]] bool delete_tables();

 private:
  struct Removal {
    std::uint64_t sequence = 0;               ///< An older snapshot may read the rows.
    std::set<std::uint64_t> retained_tables;  ///< The numbers of those that the last attempt did not delete.
  };

  enum class Progress : std::uint8_t { waiting, deleted, finished };

  [[nodiscard]] Progress advance_removal(ShardId shard, Removal& removal);
  /// Returns false, and deletes nothing, if `shard` has state again.
  [[nodiscard]] bool delete_shard_tables(ShardId shard);

  RocksDatabase& database_;
  std::mutex mutex_;
  std::map<ShardId, Removal> added_removals_;  ///< Guarded by mutex_.
  std::map<ShardId, Removal> removals_;        ///< Only delete_tables uses it.
};

}  // namespace fieldlock
