#include "server/mesh/relay_grid.h"

#include <algorithm>
#include <cmath>

namespace fieldlock {

RelayIndexes find_relay_indexes(std::size_t server_count, std::size_t first, std::size_t second) {
  const auto width = static_cast<std::size_t>(std::ceil(std::sqrt(server_count)));
  const auto [low, high] = std::minmax(first, second);
  const std::size_t low_row = low / width;
  const std::size_t low_column = low % width;
  const std::size_t high_row = high / width;
  const std::size_t high_column = high % width;
  if (low_row == high_row || low_column == high_column) return {};
  const std::size_t upper_index = (low_row * width) + high_column;
  const std::size_t lower_index = (high_row * width) + low_column;
  if (lower_index >= server_count) return {upper_index};
  const bool prefers_upper = (low_row + low_column + high_row + high_column) % 2 == 0;
  return prefers_upper ? RelayIndexes{upper_index, lower_index} : RelayIndexes{lower_index, upper_index};
}

}  // namespace fieldlock
