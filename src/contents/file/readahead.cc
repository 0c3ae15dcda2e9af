#include "contents/file/readahead.h"

#include <algorithm>
#include <bit>

#include "contents/file/range_map.h"

namespace fieldlock::contents {
namespace {

/// The kernel's concurrent requests arrive in any order.
constexpr std::uint64_t max_reordering_bytes = std::uint64_t{4} << 20U;
constexpr std::uint64_t window_growth_factor = 4;
constexpr std::uint64_t max_fetch_bytes = std::uint64_t{4} << 20U;

}  // namespace

ReadaheadPlanner::Plan ReadaheadPlanner::record_read(FileRange read, std::uint64_t max_window_bytes) {
  auto* match = std::ranges::find_if(streams_, [&](const Stream& stream) {
    const std::uint64_t distance =
        std::max(read.offset, stream.next_offset) - std::min(read.offset, stream.next_offset);
    return distance <= std::min(stream.read_bytes, max_reordering_bytes);
  });
  const bool is_sequential = match != streams_.end();
  if (!is_sequential) *--match = {};
  std::rotate(streams_.begin(), match, match + 1);
  Stream& stream = streams_.front();
  stream.next_offset = std::max(stream.next_offset, read.get_end());
  stream.read_bytes += read.length;
  if (!is_sequential) return {.fetch_bytes = max_fetch_bytes};

  const std::uint64_t window = std::min(max_window_bytes, stream.read_bytes * window_growth_factor);
  const std::uint64_t fetch_bytes = std::clamp(std::bit_floor(window / 2), unit_bytes, max_fetch_bytes);
  return {make_range(read.get_end(), round_down(stream.next_offset + window, fetch_bytes)), fetch_bytes};
}

}  // namespace fieldlock::contents
