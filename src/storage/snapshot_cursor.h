#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/rocks_database.h"
#include "storage/table_stream.h"

namespace fieldlock {

/// The first byte of a chunk. The rest continues the table file of the current segment.
enum class ChunkKind : char { continues_segment, ends_segment };

/// A segment's table file has the size of this many chunks, plus its filter and index.
inline constexpr std::size_t chunks_per_segment = 256;

/// Reads a shard at one RocksDB snapshot, as table files that the receiver can ingest unchanged: the senders
/// are many, so they do the work. It keeps no iterator, which would pin obsolete files between chunks.
/// Methods block and throw.
class SnapshotCursor {
 public:
  SnapshotCursor(const RocksDatabase& database, ShardId shard);

  [[nodiscard]] AppliedPosition get_position() const { return position_; }
  /// Returns an empty chunk at the end. `byte_count` must be the same in every call.
  [[nodiscard]] SharedBytes read_chunk(std::size_t byte_count);
  /// Continues at the start of a segment. Every earlier segment must have been read.
  void seek_segment(std::size_t index);

 private:
  [[nodiscard]] rocksdb::ReadOptions make_read_options() const;
  void extend_table(std::size_t byte_count);

  const RocksDatabase* database_;
  std::shared_ptr<const rocksdb::Snapshot> snapshot_;
  AppliedPosition position_;
  std::string next_key_;
  std::string end_key_;
  std::vector<std::string> segment_start_keys_;
  std::size_t segment_index_ = 0;
  std::optional<TableStream> table_;
  bool is_table_finished_ = false;
};

}  // namespace fieldlock
