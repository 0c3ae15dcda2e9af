#include "server/namespace/state/pending_entry.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace fieldlock {
namespace {

constexpr std::size_t max_retained_bytes = std::size_t{16} << 10U;

}  // namespace

void PendingEntry::add(const CachedRow& row, bool was_absent) {
  writes_.push_back({KeyPrefix{row.get_key()}, &row, static_cast<std::uint32_t>(writes_.size()), was_absent});
  byte_count_ += row.get_key().size() + row.get_value().value_or("").size();
}

void PendingEntry::add_copy(std::string_view key, RowValue value, bool was_absent) {
  add(copies_.get_row(copies_.append(key, value, 0, {})), was_absent);
}

SharedBytes PendingEntry::finish() {
  std::ranges::sort(writes_, [](const Write& left, const Write& right) {
    if (left.prefix != right.prefix) return left.prefix < right.prefix;
    return std::tuple{left.row->get_key(), left.sequence} < std::tuple{right.row->get_key(), right.sequence};
  });
  for (auto first = writes_.begin(); first != writes_.end();) {
    const std::string_view key = first->row->get_key();
    const auto end = std::find_if(first + 1, writes_.end(), [&](const Write& write) {
      return write.prefix != first->prefix || write.row->get_key() != key;
    });
    if (const RowValue value = std::prev(end)->row->get_value()) {
      builder_.add({first->was_absent ? ChangeKind::insert : ChangeKind::put, key, *value});
    } else if (!first->was_absent) {
      builder_.add({ChangeKind::erase, key, {}});
    }
    first = end;
  }
  writes_.clear();
  copies_.clear();
  if (std::exchange(byte_count_, 0) > max_retained_bytes) return std::exchange(builder_, {}).finish();
  return builder_.finish();
}

}  // namespace fieldlock
