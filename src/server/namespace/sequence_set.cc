#include "server/namespace/sequence_set.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace fieldlock {

const SequenceRange* SequenceSet::find_range(std::uint64_t sequence) const {
  const auto range = std::ranges::upper_bound(ranges, sequence, {}, &SequenceRange::end);
  return range != ranges.end() && range->begin <= sequence ? &*range : nullptr;
}

bool SequenceSet::intersect_with(std::uint64_t other_floor, std::span<const SequenceRange> other_ranges) {
  const std::uint64_t old_floor = std::exchange(floor, std::max(floor, other_floor));
  if (std::ranges::equal(ranges, other_ranges)) return false;

  constexpr std::uint64_t max_sequence = std::numeric_limits<std::uint64_t>::max();
  std::vector<SequenceRange> intersection;
  for (std::span<const SequenceRange> own_ranges = ranges; !own_ranges.empty() || !other_ranges.empty();) {
    const SequenceRange own =
        own_ranges.empty() ? SequenceRange{old_floor, max_sequence} : own_ranges.front();
    const SequenceRange other =
        other_ranges.empty() ? SequenceRange{other_floor, max_sequence} : other_ranges.front();
    const SequenceRange overlap{std::max(own.begin, other.begin), std::min(own.end, other.end)};
    if (overlap.begin < overlap.end) intersection.push_back(overlap);
    auto& earlier_ranges = !own_ranges.empty() && own.end <= other.end ? own_ranges : other_ranges;
    earlier_ranges = earlier_ranges.subspan(1);
  }
  // Only a client that violates the protocol exceeds this count.
  constexpr std::ptrdiff_t max_range_count = 2 * max_retained_range_count;
  if (std::ssize(intersection) > max_range_count)
    intersection.erase(intersection.begin(), intersection.end() - max_range_count);
  ranges.swap(intersection);
  return ranges != intersection;
}

}  // namespace fieldlock
