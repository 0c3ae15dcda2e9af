#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace fieldlock::page_cache {

/// The integers from `begin` to before `end`.
struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] bool is_empty() const { return begin >= end; }
  [[nodiscard]] bool overlaps(Range other) const { return begin < other.end && other.begin < end; }
  bool operator==(const Range&) const = default;
};

/// A set of integers, stored as disjoint ranges.
class RangeSet {
 public:
  void insert_range(Range range);
  /// Returns whether it has erased an element.
  bool erase_range(Range range);
  [[nodiscard]] std::vector<Range> get_intersection(Range range) const;
  [[nodiscard]] bool intersects_range(Range range) const;

 private:
  using Ends = std::map<std::uint64_t, std::uint64_t>;

  /// Returns the first range that ends after `value`.
  [[nodiscard]] Ends::const_iterator find_first_range(std::uint64_t value) const;

  Ends ends_;  ///< By Range::begin.
};

}  // namespace fieldlock::page_cache
