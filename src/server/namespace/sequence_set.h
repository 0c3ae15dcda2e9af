#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/protocol/mutation.h"

namespace fieldlock {

/// The sequence numbers whose results a client may still request. It is part of a stored row.
struct SequenceSet {
  std::uint64_t floor = 0;            ///< The set contains every sequence from this one on.
  std::vector<SequenceRange> ranges;  ///< Ascending, disjoint and below `floor`.

  [[nodiscard]] bool contains(std::uint64_t sequence) const {
    return sequence >= floor || find_range(sequence) != nullptr;
  }
  /// Returns the element of `ranges` that contains `sequence`, or nullptr.
  [[nodiscard]] const SequenceRange* find_range(std::uint64_t sequence) const;

  /// Removes the sequences that are below `other_floor` and outside `other_ranges`. The set only shrinks, so
  /// the order of a client's messages does not matter. Returns whether `ranges` changed.
  bool intersect_with(std::uint64_t other_floor, std::span<const SequenceRange> other_ranges);
};

}  // namespace fieldlock
