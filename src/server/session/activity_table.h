#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "common/protocol/inspection_calls.h"

namespace fieldlock {

/// Totals of calls by key, in bounded memory. When it is full, it drops the less frequent half, so the totals
/// of a frequent key are exact or slightly low, and never too high.
template <class Key>
class ActivityTable {
 public:
  static constexpr std::size_t max_key_count = 4096;

  void add(Key key, const CallTotals& totals) {
    add_totals(totals_[key], totals);
    if (totals_.size() < max_key_count) return;
    const std::vector<ActivityRow<Key>> rows = select_top_rows(max_key_count / 2);
    totals_.erase(totals_.begin(), totals_.end());
    for (const ActivityRow<Key>& row : rows) totals_.emplace(row.key, row.totals);
  }

  /// Returns the most frequent keys, in no particular order.
  [[nodiscard]] std::vector<ActivityRow<Key>> select_top_rows(std::size_t max_count) const {
    std::vector<ActivityRow<Key>> rows;
    rows.reserve(totals_.size());
    for (const auto& [key, totals] : totals_) rows.push_back({key, totals});
    if (rows.size() <= max_count) return rows;
    std::ranges::nth_element(rows, rows.begin() + static_cast<std::ptrdiff_t>(max_count), std::greater{},
                             [](const auto& row) { return std::pair{row.totals.call_count, row.key}; });
    rows.resize(max_count);
    return rows;
  }

 private:
  absl::flat_hash_map<Key, CallTotals> totals_;
};

}  // namespace fieldlock
