#include "server/namespace/state/row_log.h"

#include <algorithm>
#include <new>
#include <utility>

#include "common/base/check.h"
#include "common/base/memory_prefetch.h"

namespace fieldlock {

bool CachedRow::try_overwrite(RowValue value) {
  if (!has_value_ || !value || value->size() != value_size_) return false;
  value->copy(get_bytes() + key_size_, value_size_);
  return true;
}

std::size_t RowLog::get_stored_size(std::size_t key_size, std::size_t value_size) {
  constexpr std::size_t alignment = alignof(CachedRow);
  return (sizeof(CachedRow) + key_size + value_size + alignment - 1) / alignment * alignment;
}

RowLog::Position RowLog::append(std::string_view key, RowValue value, LogIndex index, TimePoint time) {
  const std::string_view value_bytes = value.value_or(std::string_view{});
  check(std::in_range<std::uint16_t>(key.size()) && std::in_range<std::uint32_t>(value_bytes.size()),
        "the sizes of a key and its value fit a CachedRow");
  const std::size_t stored_size = get_stored_size(key.size(), value_bytes.size());
  if (chunks_.empty() || chunks_.back().size + stored_size > chunk_bytes_) {
    const std::size_t capacity = std::max(chunk_bytes_, stored_size);
    chunks_.push_back({std::make_unique_for_overwrite<char[]>(capacity), capacity});
    byte_count_ += capacity;
  }
  Chunk& chunk = chunks_.back();
  const std::size_t offset = std::exchange(chunk.size, chunk.size + stored_size);
  chunk.last_index = index;
  chunk.last_append_time = time;
  // A chunk is not in the CPU cache, and its rows are read right after they are written.
  constexpr std::size_t prefetch_distance_bytes = 512;
  if (chunk.size + prefetch_distance_bytes < chunk.capacity)
    prefetch_bytes(&chunk.bytes[offset + prefetch_distance_bytes],
                   std::min(stored_size, prefetch_distance_bytes));
  CachedRow& row = *new (&chunk.bytes[offset]) CachedRow;
  row.index_ = index;
  row.value_size_ = value_bytes.size();
  row.key_size_ = key.size();
  row.has_value_ = value.has_value();
  key.copy(row.get_bytes(), key.size());
  value_bytes.copy(row.get_bytes() + key.size(), value_bytes.size());
  return ((first_chunk_number_ + chunks_.size() - 1) * max_chunk_bytes) + offset;
}

CachedRow& RowLog::get_row(Position position) const {
  const Chunk& chunk = chunks_[(position / max_chunk_bytes) - first_chunk_number_];
  return *std::launder(reinterpret_cast<CachedRow*>(&chunk.bytes[position % max_chunk_bytes]));
}

const CachedRow* RowLog::read_next(Position& cursor) const {
  cursor = std::max(cursor, get_begin());
  for (std::size_t index = (cursor / max_chunk_bytes) - first_chunk_number_; index < chunks_.size();
       ++index) {
    const Position next_chunk = (first_chunk_number_ + index + 1) * max_chunk_bytes;
    if (cursor % max_chunk_bytes < chunks_[index].size) {
      const CachedRow& row = get_row(cursor);
      cursor = std::min(cursor + get_stored_size(row.key_size_, row.value_size_), next_chunk);
      return &row;
    }
    // The last chunk can still grow.
    if (index + 1 < chunks_.size()) cursor = next_chunk;
  }
  return nullptr;
}

RowLog::Position RowLog::find_end_of(LogIndex index) const {
  if (chunks_.empty()) return get_begin();
  // The last chunk can still get rows with a higher index.
  const auto chunk =
      std::ranges::upper_bound(chunks_.begin(), chunks_.end() - 1, index, {}, &Chunk::last_index);
  return get_begin() + ((chunk - chunks_.begin()) * max_chunk_bytes);
}

void RowLog::drop_oldest_chunk() {
  byte_count_ -= chunks_.front().capacity;
  chunks_.pop_front();
  ++first_chunk_number_;
}

void RowLog::clear() {
  while (chunks_.size() > 1 || byte_count_ > chunk_bytes_) drop_oldest_chunk();
  if (chunks_.empty()) return;
  chunks_.front().size = 0;
  ++first_chunk_number_;
}

}  // namespace fieldlock
