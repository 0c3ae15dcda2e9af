#include "server/storage/segment_cursor.h"

#include <utility>

#include "common/base/codec.h"

namespace fieldlock {

SegmentCursor::SegmentCursor(std::shared_ptr<const SnapshotPlan> plan, std::size_t segment_index)
    : plan_(std::move(plan)),
      segment_index_(segment_index),
      next_key_(plan_->boundary_keys.at(segment_index)) {}

void SegmentCursor::extend_table(std::size_t byte_count) {
  if (!table_) table_ = std::make_unique<TableStream>(*plan_->database);
  const std::string begin_key = std::exchange(next_key_, get_end_key());
  std::uint64_t pair_count = 0;
  const auto add_pair = [&](std::string_view key, std::string_view value) {
    ++pair_count;
    table_->put(key, value);
    if (table_->get_pending_byte_count() < byte_count) return true;
    next_key_.assign(key).push_back('\0');
    return false;
  };
  rocksdb::ReadOptions options = plan_->make_read_options();
  // Each chunk has a new iterator, whose automatic readahead would start again from one block.
  constexpr std::size_t reads_per_chunk = 4;
  options.readahead_size = byte_count / reads_per_chunk;
  plan_->database->scan(begin_key, get_end_key(), add_pair, options);
  plan_->database->verify_pair_count(begin_key, next_key_, pair_count, plan_->make_read_options());
  if (is_table_finished()) table_->finish();
}

SharedBytes SegmentCursor::read_chunk(std::size_t byte_count) {
  if (!table_ || (!is_table_finished() && table_->get_pending_byte_count() < byte_count))
    extend_table(byte_count);
  std::string chunk = encode(
      ChunkHeader{segment_index_, is_table_finished() && table_->get_pending_byte_count() <= byte_count});
  table_->take_bytes(byte_count, chunk);
  return share_bytes(std::move(chunk));
}

}  // namespace fieldlock
