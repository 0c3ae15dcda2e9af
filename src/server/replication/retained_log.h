#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/base/counters.h"
#include "server/replication/raft/raft_log.h"
#include "server/storage/disk_space.h"
#include "server/storage/spill_files.h"

namespace fieldlock {

/// The checkpointed entries, of all shards of a server, that have left memory although some voter lacks them.
/// Only their positions stay in memory. A shard's entries are consecutive, and end at the base of its
/// RaftLog.
class RetainedLog {
 public:
  /// Without `files`, it retains nothing. It uses up to `disk_percent` of DiskSpace::spare_bytes.
  RetainedLog(SpillFiles* files, Counters& counters, std::uint32_t disk_percent, std::size_t block_bytes)
      : files_(files), counters_(counters), disk_percent_(disk_percent), block_bytes_(block_bytes) {}

  /// Takes the entries of `log` up to `index`, which the caller then compacts.
  void retain_entries(ShardId shard, const RaftLog& log, LogIndex index);
  /// Drops the files of `shard` that have no entry after `index`.
  void drop_through(ShardId shard, LogIndex index);
  void drop_shard(ShardId shard);
  /// Drops the oldest files beyond the share of `space`. Called once in each heartbeat interval.
  void enforce_limit(const DiskSpace& space);

  /// Returns the position before the oldest entry of `shard`, if it has any.
  [[nodiscard]] std::optional<LogPosition> find_base(ShardId shard) const;
  /// Requires that `index` is that base or one of the entries.
  [[nodiscard]] LogPosition get_position(ShardId shard, LogIndex index) const;
  /// Reads the entry at `index` and the rest of its block. If that fails, it drops the file with the earlier
  /// ones, and yields no entry.
  void read_entries(ShardId shard, LogIndex index,
                    std::move_only_function<void(std::vector<LogEntry>)> on_read);

  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  struct File {
    std::uint64_t id = 0;
    LogPosition base;
    std::vector<LogPosition> block_ends;  ///< The entries of a block have one term.
    std::uint64_t byte_count = 0;

    [[nodiscard]] LogIndex get_last_index() const { return block_ends.back().index; }
    [[nodiscard]] std::size_t find_block(LogIndex index) const;
  };

  [[nodiscard]] const File& get_file(ShardId shard, LogIndex index) const;

  SpillFiles* files_;
  Counters& counters_;
  std::uint32_t disk_percent_;
  std::size_t block_bytes_;
  std::map<ShardId, std::deque<File>> shards_;  ///< No deque is empty.
  std::uint64_t file_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t max_byte_count_ = 0;
  std::uint64_t unwritten_byte_count_ = 0;
};

}  // namespace fieldlock
