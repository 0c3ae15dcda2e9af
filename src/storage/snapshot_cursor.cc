#include "storage/snapshot_cursor.h"

#include <utility>

#include "base/check.h"
#include "storage/shard_state.h"
#include "storage/store_keys.h"

namespace fieldlock {

SnapshotCursor::SnapshotCursor(const RocksDatabase& database, ShardId shard)
    : database_(&database),
      snapshot_(database.take_snapshot()),
      position_(read_position(database, shard, make_read_options())),
      next_key_(make_data_key(shard)),
      end_key_(make_shard_end_key(shard)),
      segment_start_keys_{next_key_} {}

rocksdb::ReadOptions SnapshotCursor::make_read_options() const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_.get();
  options.fill_cache = false;
  return options;
}

void SnapshotCursor::extend_table(std::size_t byte_count) {
  const std::string begin_key = std::exchange(next_key_, end_key_);
  bool is_full = false;
  const auto add_pair = [&](std::string_view key, std::string_view value) {
    if (!table_) table_.emplace(*database_);
    table_->put(key, value);
    is_full = table_->get_file_size() >= byte_count * chunks_per_segment;
    if (!is_full && table_->get_pending_byte_count() < byte_count) return true;
    next_key_.assign(key).push_back('\0');
    return false;
  };
  database_->scan(begin_key, end_key_, add_pair, make_read_options());
  is_table_finished_ = table_ && (is_full || next_key_ == end_key_);
  if (is_table_finished_) table_->finish();
}

SharedBytes SnapshotCursor::read_chunk(std::size_t byte_count) {
  if (!is_table_finished_ && (!table_ || table_->get_pending_byte_count() < byte_count))
    extend_table(byte_count);
  if (!table_) return share_bytes({});
  const bool ends_segment = is_table_finished_ && table_->get_pending_byte_count() <= byte_count;
  std::string chunk{
      std::to_underlying(ends_segment ? ChunkKind::ends_segment : ChunkKind::continues_segment)};
  table_->take_bytes(byte_count, chunk);
  if (ends_segment) {
    if (segment_index_ + 1 == segment_start_keys_.size()) segment_start_keys_.push_back(next_key_);
    seek_segment(segment_index_ + 1);
  }
  return share_bytes(std::move(chunk));
}

void SnapshotCursor::seek_segment(std::size_t index) {
  check(index < segment_start_keys_.size(), "a snapshot resumes after segments that were read");
  segment_index_ = index;
  next_key_ = segment_start_keys_[index];
  table_.reset();
  is_table_finished_ = false;
}

}  // namespace fieldlock
