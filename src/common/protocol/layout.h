#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/base/ids.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock {

/// The name hashes whose first `depth` bits equal `prefix`.
struct HashRange {
  /// Keeps `prefix` within its type.
  static constexpr std::uint8_t max_depth = 32;

  std::uint32_t prefix = 0;
  std::uint8_t depth = 0;

  [[nodiscard]] std::uint64_t get_begin() const {
    return std::uint64_t{prefix} << (name_hash_bit_count - depth);
  }
  [[nodiscard]] std::uint64_t get_end() const { return get_begin() + (name_hash_end >> depth); }
  [[nodiscard]] bool contains(std::uint64_t name_hash) const {
    return name_hash >> (name_hash_bit_count - depth) == prefix;
  }
  /// `index` is 0 for the lower half and 1 for the upper.
  [[nodiscard]] HashRange get_half(std::uint32_t index) const {
    return {(prefix << 1U) | index, static_cast<std::uint8_t>(depth + 1)};
  }
  // These two need a depth above 0.
  [[nodiscard]] HashRange get_sibling() const { return {prefix ^ 1U, depth}; }
  [[nodiscard]] HashRange get_parent() const { return {prefix >> 1U, static_cast<std::uint8_t>(depth - 1)}; }
  bool operator==(const HashRange&) const = default;
};

struct Fragment {
  HashRange range;
  ShardId shard{};
  bool operator==(const Fragment&) const = default;
};

/// Where a directory's names are stored. A cached layout is a hint: a shard refuses names that it does not
/// own.
struct Layout {
  std::vector<Fragment> fragments;  ///< In hash order; together they cover every hash.
  std::uint8_t min_depth = 0;       ///< Fragments never merge below this depth.

  [[nodiscard]] const Fragment& find_fragment(std::uint64_t name_hash) const {
    return *std::ranges::partition_point(
        fragments, [&](const Fragment& fragment) { return fragment.range.get_end() <= name_hash; });
  }
  bool operator==(const Layout&) const = default;
};

}  // namespace fieldlock
