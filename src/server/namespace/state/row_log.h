#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string_view>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

using RowValue = std::optional<std::string_view>;

/// One version of a key, committed or not. The bytes of its key and value follow it in a RowLog.
class CachedRow {
 public:
  [[nodiscard]] std::string_view get_key() const { return {get_bytes(), key_size_}; }
  [[nodiscard]] RowValue get_value() const {
    return has_value_ ? RowValue{std::in_place, get_bytes() + key_size_, value_size_} : std::nullopt;
  }
  /// Returns the entry that wrote it; 0 if it was read from the store.
  [[nodiscard]] LogIndex get_index() const { return index_; }

  /// Replaces the value if both are present and have the same size. Returns whether it did.
  bool try_overwrite(RowValue value);

 private:
  friend class RowLog;
  [[nodiscard]] const char* get_bytes() const { return reinterpret_cast<const char*>(this + 1); }
  [[nodiscard]] char* get_bytes() { return reinterpret_cast<char*>(this + 1); }

  LogIndex index_ = 0;
  std::uint32_t value_size_ = 0;
  std::uint16_t key_size_ = 0;
  bool has_value_ = false;
};

/// Rows in the order of their arrival, in chunks that are dropped whole. Appending and dropping touch no
/// scattered memory, which a heap allocation for each row would.
class RowLog {
 public:
  /// Grows with each row, and is never reused.
  using Position = std::uint64_t;
  static constexpr std::size_t max_chunk_bytes = std::size_t{1} << 16U;

  struct Chunk {
    std::unique_ptr<char[]> bytes;
    std::size_t capacity = 0;
    std::size_t size = 0;
    LogIndex last_index = 0;
    TimePoint last_append_time;
  };

  /// A row that is larger than `chunk_bytes` gets a chunk of its own.
  explicit RowLog(std::size_t chunk_bytes) : chunk_bytes_(std::min(chunk_bytes, max_chunk_bytes)) {}

  /// `index` must not be lower than that of an earlier row.
  Position append(std::string_view key, RowValue value, LogIndex index, TimePoint time);

  [[nodiscard]] bool is_dropped(Position position) const {
    return position / max_chunk_bytes < first_chunk_number_;
  }
  /// `position` must not be dropped.
  [[nodiscard]] CachedRow& get_row(Position position) const;
  /// Returns the first row at or after `cursor`, if any, and moves `cursor` past it.
  [[nodiscard]] const CachedRow* read_next(Position& cursor) const;
  /// Returns the position before which all chunks hold only rows with an index up to `index`.
  [[nodiscard]] Position find_end_of(LogIndex index) const;

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  /// The log must not be empty.
  [[nodiscard]] const Chunk& get_oldest_chunk() const { return chunks_.front(); }
  [[nodiscard]] Position get_begin() const { return first_chunk_number_ * max_chunk_bytes; }
  void drop_oldest_chunk();
  /// Drops all rows, and keeps one chunk's memory.
  void clear();

 private:
  static std::size_t get_stored_size(std::size_t key_size, std::size_t value_size);

  std::size_t chunk_bytes_;
  std::deque<Chunk> chunks_;
  std::uint64_t first_chunk_number_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace fieldlock
