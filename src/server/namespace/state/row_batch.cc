#include "server/namespace/state/row_batch.h"

#include <algorithm>

namespace fieldlock {

std::optional<std::string_view> RowBatch::read_bytes(std::string_view key) {
  const auto write = std::ranges::find(writes_.rbegin(), writes_.rend(), key, &Write::key);
  if (write != writes_.rend()) return write->value;
  // The store may cache a row between two lookups, but one computation must see one value.
  if (std::ranges::find(missing_keys_, key) != missing_keys_.end()) return std::nullopt;
  const CachedRow* row = state_->find(key);
  if (row == nullptr) {
    missing_keys_.emplace_back(key);
    return std::nullopt;
  }
  required_index_ = std::max(required_index_, row->get_index());
  const RowValue value = row->get_value();
  if (value) byte_count_ += value->size();
  return value;
}

void RowBatch::apply() {
  check(is_complete(), "only a complete batch is applied");
  state_->begin_change();
  for (const Write& write : unread_writes_) state_->write(write.key, write.value);
  for (const Write& write : writes_) state_->write(write.key, write.value, write.is_new);
}

}  // namespace fieldlock
