#include "mount/page_cache/sentinel.h"

#include <algorithm>

namespace fieldlock::page_cache {

std::optional<std::uint64_t> choose_sentinel(const SentinelInputs& inputs) {
  constexpr std::uint64_t max_near_distance = std::uint64_t{1} << 16U;
  const std::uint64_t min_sentinel = ((inputs.size / inputs.page_size) + 1) * inputs.page_size + 2;
  std::uint64_t begin = min_sentinel;
  std::uint64_t length = max_near_distance;
  if (inputs.size_limit && *inputs.size_limit < max_file_size) {
    if (*inputs.size_limit < min_sentinel + inputs.page_size) return std::nullopt;
    // The last quarter is left for the append itself, which the kernel would shorten at the limit.
    const std::uint64_t quarter = (*inputs.size_limit - min_sentinel) / 4;
    if (!inputs.has_only_appenders) begin += 2 * quarter;
    length = inputs.has_only_appenders ? std::min(length, quarter) : quarter;
  } else if (!inputs.has_only_appenders) {
    return std::max(distant_sentinel, min_sentinel);
  }
  // Programs prefer even offsets. A store at the start of a page would make that page valid.
  const std::uint64_t sentinel = (begin + (inputs.random_number % length)) | 1U;
  return sentinel % inputs.page_size == 1 ? sentinel + 2 : sentinel;
}

}  // namespace fieldlock::page_cache
