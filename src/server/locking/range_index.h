#pragma once

#include <absl/container/btree_set.h>

#include <bit>
#include <cstdint>
#include <tuple>

#include "common/protocol/lock_ranges.h"

namespace fieldlock {

/// Finds the ranges that overlap a given one, without visiting any other.
///
/// The level of a range is the number of low bits in which its first and its last offset may differ. It lies
/// in one aligned block of that size, and contains the block's middle. So the ranges of a level that contain
/// an offset are adjacent, by their first offsets below that middle, and by their last offsets above it.
template <class Value>
class RangeIndex {
 public:
  /// The ranges of one value must be disjoint.
  void add_range(const LockRange& range, const Value& value) {
    by_first_.emplace(get_level(range), range.start, value);
    by_last_.emplace(get_level(range), range.end - 1, value);
  }
  void remove_range(const LockRange& range, const Value& value) {
    by_first_.erase({get_level(range), range.start, value});
    by_last_.erase({get_level(range), range.end - 1, value});
  }

  /// Returns the value of a range that overlaps `range`, other than `excluded`, or null.
  [[nodiscard]] const Value* find_overlap(const LockRange& range, const Value& excluded) const {
    for (auto next = by_first_.begin(); next != by_first_.end();) {
      const int level = std::get<0>(*next);
      const std::uint64_t half_size = level == 0 ? 0 : std::uint64_t{1} << static_cast<unsigned>(level - 1);
      const std::uint64_t mask = level == 0 ? 0 : half_size + (half_size - 1);
      const bool is_above_middle = (range.start & half_size) != 0;
      const Value* value = find_value(by_first_, level, is_above_middle ? range.start : range.start & ~mask,
                                      range.end - 1, excluded);
      if (value == nullptr && is_above_middle)
        value = find_value(by_last_, level, range.start, range.start | mask, excluded);
      if (value != nullptr) return value;
      next = by_first_.lower_bound({level + 1, 0, Value{}});
    }
    return nullptr;
  }

 private:
  /// The level, an offset and the value, of which Value{} is the least.
  using Elements = absl::btree_set<std::tuple<int, std::uint64_t, Value>>;

  static int get_level(const LockRange& range) { return std::bit_width(range.start ^ (range.end - 1)); }

  static const Value* find_value(const Elements& elements, int level, std::uint64_t first_offset,
                                 std::uint64_t last_offset, const Value& excluded) {
    for (auto position = elements.lower_bound({level, first_offset, Value{}}); position != elements.end();
         ++position) {
      const auto& [element_level, offset, value] = *position;
      if (element_level != level || offset > last_offset) break;
      if (value != excluded) return &value;
    }
    return nullptr;
  }

  Elements by_first_;
  Elements by_last_;
};

}  // namespace fieldlock
