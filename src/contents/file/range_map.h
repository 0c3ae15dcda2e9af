#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>

#include "common/protocol/extents.h"

namespace fieldlock::contents {

[[nodiscard]] constexpr FileRange make_range(std::uint64_t begin, std::uint64_t end) {
  return {begin, std::max(begin, end) - begin};
}
[[nodiscard]] constexpr std::uint64_t round_down(std::uint64_t offset, std::uint64_t multiple) {
  return offset / multiple * multiple;
}
[[nodiscard]] constexpr std::uint64_t round_up(std::uint64_t offset, std::uint64_t multiple) {
  return round_down(offset + multiple - 1, multiple);
}

/// Disjoint ranges of a file, each with a value. Both parts of a split range get a copy of its value.
template <class Value>
class RangeMap {
 public:
  struct Entry {
    FileRange range;
    Value value;
  };
  /// The longest start of a range that one entry covers, or that none touches.
  struct Segment {
    FileRange range;
    const Value* value = nullptr;
  };

  /// Replaces whatever `range` overlaps.
  void assign(FileRange range, Value value) {
    if (range.length == 0) return;
    erase(range);
    entries_.emplace(range.get_end(), Entry{range, std::move(value)});
  }

  void erase(FileRange range) {
    auto position = entries_.upper_bound(range.offset);
    while (range.length != 0 && position != entries_.end() &&
           position->second.range.offset < range.get_end()) {
      Entry& entry = position->second;
      if (entry.range.offset < range.offset)
        entries_.emplace(range.offset, Entry{make_range(entry.range.offset, range.offset), entry.value});
      if (entry.range.get_end() > range.get_end()) {
        entry.range = make_range(range.get_end(), entry.range.get_end());
        return;
      }
      position = entries_.erase(position);
    }
  }

  void clear() { entries_.clear(); }
  [[nodiscard]] std::size_t get_count() const { return entries_.size(); }

  /// Returns the entry that contains `offset`, or null.
  [[nodiscard]] const Entry* find_entry(std::uint64_t offset) const {
    const auto position = entries_.upper_bound(offset);
    return position != entries_.end() && position->second.range.offset <= offset ? &position->second
                                                                                 : nullptr;
  }

  [[nodiscard]] Segment find_segment(FileRange range) const {
    const auto position = entries_.upper_bound(range.offset);
    if (position == entries_.end()) return {range};
    const Entry& entry = position->second;
    if (entry.range.offset > range.offset)
      return {make_range(range.offset, std::min(range.get_end(), entry.range.offset))};
    return {make_range(range.offset, std::min(range.get_end(), entry.range.get_end())), &entry.value};
  }

  /// Calls `visit(entry)` for each entry that overlaps `range`, in order.
  void visit_entries(FileRange range, auto visit) const {
    for (auto position = entries_.upper_bound(range.offset);
         position != entries_.end() && position->second.range.offset < range.get_end(); ++position)
      visit(position->second);
  }

  /// Returns where the gap that contains `offset` starts.
  [[nodiscard]] std::uint64_t find_gap_start(std::uint64_t offset) const {
    const auto position = entries_.upper_bound(offset);
    return position == entries_.begin() ? 0 : std::prev(position)->first;
  }

 private:
  std::map<std::uint64_t, Entry> entries_;  ///< By their ends.
};

/// Contains every offset of a file.
inline constexpr FileRange whole_file_range{0, std::uint64_t{1} << 62U};

}  // namespace fieldlock::contents
