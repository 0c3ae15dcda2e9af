#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <thread>

#include "server/storage/disk_space.h"
#include "server/storage/removed_shards.h"
#include "server/storage/rocks_database.h"

namespace fieldlock {

/// Measures the space on a database's disk, and compacts the whole database to reclaim space when it is
/// scarce, or to drop dense tombstones. Each job has its own thread. journal/full-disk.md has the reasons for
/// the rules.
class SpaceManager {
 public:
  /// See RocksStoreOptions for `margin_bytes` and `reserve_path`. Call RocksDatabase::begin_shutdown before
  /// the destructor, which otherwise waits for a running compaction.
  SpaceManager(RocksDatabase& database, const RecoveredStore& positions, std::uint64_t margin_bytes,
               std::filesystem::path reserve_path);

  [[nodiscard]] DiskSpace get_disk_space() const { return {state_, available_bytes_, spare_bytes_}; }

  /// Notes that a snapshot has replaced a shard, whose old tables stay until a compaction.
  void record_replaced_shard() { ++replaced_shard_count_; }
  /// Notes that the stored position of `shard` has become 0.
  void record_removed_shard(ShardId shard) { removed_shards_.add_shard(shard); }
  /// Blocks while the disk is low and holds replaced shards. More snapshots would leave no room to reclaim
  /// them.
  void wait_for_snapshot_space() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct FullCompaction {
    std::uint64_t sequence = 0;         ///< The oldest visible one at its start, if it succeeded.
    std::uint64_t tombstone_count = 0;  ///< Of its input, if it failed.
    std::uint64_t live_bytes = 0;       ///< At its end.
    Clock::time_point pause_end;        ///< Full compactions run for at most half of the time.
  };

  void measure_space();
  void reclaim_space();
  [[nodiscard]] bool is_compaction_useful() const;
  /// Returns whether scans would skip many deleted keys, and the deletes have ended.
  [[nodiscard]] bool has_dense_tombstones();

  RocksDatabase& database_;
  std::uint64_t margin_bytes_;
  std::filesystem::path reserve_path_;
  std::atomic<DiskState> state_ = DiskState::normal;
  std::atomic<std::uint64_t> available_bytes_ = 0;
  std::atomic<std::uint64_t> spare_bytes_ = 0;
  std::atomic<bool> is_nearly_low_ = false;
  std::atomic<bool> has_room_to_compact_ = true;
  std::atomic<std::uint64_t> replaced_shard_count_ = 0;  ///< Of those that no full compaction has included.

  RemovedShards removed_shards_{database_};
  // Only reclaim_thread_ uses these.
  FullCompaction last_compaction_;
  Clock::time_point next_density_check_time_;
  std::uint64_t checked_tombstone_count_ = 0;
  std::jthread measure_thread_;
  std::jthread reclaim_thread_;
};

}  // namespace fieldlock
