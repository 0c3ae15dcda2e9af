#include "mount/page_cache/range_set.h"

#include <algorithm>
#include <iterator>

namespace fieldlock::page_cache {

void RangeSet::insert_range(Range range) {
  if (range.is_empty()) return;
  erase_range(range);
  if (const auto next = ends_.find(range.end); next != ends_.end()) {
    range.end = next->second;
    ends_.erase(next);
  }
  if (const auto next = ends_.lower_bound(range.begin);
      next != ends_.begin() && std::prev(next)->second == range.begin) {
    range.begin = std::prev(next)->first;
  }
  ends_[range.begin] = range.end;
}

bool RangeSet::erase_range(Range range) {
  if (!intersects_range(range)) return false;
  for (auto entry = find_first_range(range.begin); entry != ends_.end() && entry->first < range.end;) {
    const Range erased{entry->first, entry->second};
    entry = ends_.erase(entry);
    if (erased.begin < range.begin) ends_[erased.begin] = range.begin;
    if (range.end < erased.end) ends_[range.end] = erased.end;
  }
  return true;
}

std::vector<Range> RangeSet::get_intersection(Range range) const {
  std::vector<Range> overlaps;
  if (range.is_empty()) return overlaps;
  for (auto entry = find_first_range(range.begin); entry != ends_.end() && entry->first < range.end; ++entry)
    overlaps.push_back({std::max(entry->first, range.begin), std::min(entry->second, range.end)});
  return overlaps;
}

bool RangeSet::intersects_range(Range range) const {
  const auto entry = find_first_range(range.begin);
  return !range.is_empty() && entry != ends_.end() && entry->first < range.end;
}

RangeSet::Ends::const_iterator RangeSet::find_first_range(std::uint64_t value) const {
  const auto next = ends_.upper_bound(value);
  return next != ends_.begin() && std::prev(next)->second > value ? std::prev(next) : next;
}

}  // namespace fieldlock::page_cache
