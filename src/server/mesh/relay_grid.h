#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>

namespace fieldlock {

using RelayIndexes = absl::InlinedVector<std::size_t, 2>;

/// Arranges the indexes below `server_count` in the rows of a square grid, and returns those that share a row
/// with one of `first` and `second` and a column with the other. The result is empty if the two share a row
/// or a column themselves. Its order is a preference, which is the same for both directions and loads all
/// servers of a complete grid equally.
[[nodiscard]] RelayIndexes find_relay_indexes(std::size_t server_count, std::size_t first,
                                              std::size_t second);

}  // namespace fieldlock
