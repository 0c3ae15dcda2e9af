#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// Decodes bytes that this cluster wrote.
template <class Row>
Row decode_row(std::string_view bytes) {
  Row row{};
  Decoder decoder{bytes};
  check(decoder.read(row) && decoder.is_at_end(), "a stored row is well-formed");
  return row;
}

/// Reads and buffered writes of one synchronous computation. A row that needs I/O reads as absent and makes
/// the batch incomplete; the caller then loads the missing rows and repeats the computation.
class RowBatch {
 public:
  explicit RowBatch(ShardState& state) : state_(&state) {}

  /// Returns the row, and raises the required index to the entry that wrote it.
  template <class Row>
  [[nodiscard]] std::optional<Row> read(std::string_view key) {
    const std::optional<std::string_view> bytes = read_bytes(key);
    if (!bytes) return std::nullopt;
    return decode_row<Row>(*bytes);
  }

  /// For a row that an invariant requires. If the batch is incomplete, it returns a default row.
  template <class Row>
  [[nodiscard]] Row read_existing(std::string_view key) {
    std::optional<Row> row = read<Row>(key);
    check(row || !is_complete(), "a row that another row refers to exists");
    return row ? std::move(*row) : Row{};
  }

  /// For a value that stays right if the entry that wrote it never commits.
  template <class Row>
  [[nodiscard]] std::optional<Row> read_untracked(std::string_view key) {
    return read_untracked_bytes(key).transform(decode_row<Row>);
  }
  [[nodiscard]] RowValue read_untracked_bytes(std::string_view key) {
    const LogIndex required_index = required_index_;
    const RowValue bytes = read_bytes(key);
    required_index_ = required_index;
    return bytes;
  }
  /// Like read, without decoding. The bytes are valid until the next write.
  [[nodiscard]] RowValue read_bytes(std::string_view key);

  template <class Row>
  void put(std::string key, const Row& row) {
    put_bytes(std::move(key), encode(row));
  }
  void put_bytes(std::string&& key, std::string&& bytes) {
    byte_count_ += bytes.size();
    writes_.emplace_back(std::move(key), std::move(bytes), false);
  }
  /// A put of a key that is known to be absent.
  template <class Row>
  void insert(std::string key, const Row& row) {
    writes_.emplace_back(std::move(key), encode(row), true);
  }
  void erase(std::string key) { writes_.push_back({std::move(key), std::nullopt, false}); }

  /// Writes straight to the state at apply, without being visible to reads of this batch.
  void defer_write(std::string key, std::optional<std::string> value) {
    unread_writes_.push_back({std::move(key), std::move(value), false});
  }

  [[nodiscard]] bool is_complete() const { return missing_keys_.empty(); }
  Task<> load_missing_rows() { return state_->load(std::move(missing_keys_)); }

  /// Returns the entry that must commit before anything read here is revealed.
  [[nodiscard]] LogIndex get_required_index() const { return required_index_; }

  /// Returns the size of the values that were read or put.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool has_writes() const { return !writes_.empty() || !unread_writes_.empty(); }
  void discard_writes() {
    writes_.clear();
    unread_writes_.clear();
  }
  /// Starts a change of the state with the buffered writes.
  void apply();

 private:
  struct Write {
    std::string key;
    std::optional<std::string> value;
    bool is_new = false;
  };

  ShardState* state_;
  absl::InlinedVector<Write, 6> writes_;
  std::vector<Write> unread_writes_;
  std::vector<std::string> missing_keys_;
  LogIndex required_index_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace fieldlock
