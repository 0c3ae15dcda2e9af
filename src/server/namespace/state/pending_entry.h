#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "common/base/key_prefix.h"
#include "server/namespace/state/row_log.h"
#include "server/storage/change_batch.h"

namespace fieldlock {

/// The writes that are not proposed yet.
class PendingEntry {
 public:
  /// `row` must stay valid until finish. `was_absent` describes its key before this write.
  void add(const CachedRow& row, bool was_absent);
  /// Like add, for a row that is stored nowhere else.
  void add_copy(std::string_view key, RowValue value, bool was_absent);

  [[nodiscard]] bool is_empty() const { return writes_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

  /// Returns the payload with the last write of each key, and empties the entry.
  [[nodiscard]] SharedBytes finish();

 private:
  struct Write {
    KeyPrefix prefix;
    const CachedRow* row = nullptr;
    std::uint32_t sequence = 0;
    bool was_absent = false;
  };

  std::vector<Write> writes_;
  RowLog copies_{RowLog::max_chunk_bytes / 4};
  ChangeBatchBuilder builder_;  ///< Keeps its buffers between small entries.
  std::size_t byte_count_ = 0;
};

}  // namespace fieldlock
