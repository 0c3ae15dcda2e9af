#pragma once

// The kernel takes an append's position from `i_size` without a request, and its WRITE does not show
// RWF_APPEND or RWF_NOAPPEND. So an outdated `i_size` is replaced with a value at which no program writes.

#include <cstdint>
#include <optional>

namespace fieldlock::page_cache {

/// The largest size of a file that a mount writes.
inline constexpr std::uint64_t max_file_size = std::uint64_t{1} << 62U;
/// It lies above every file, so it limits no read and no mapping.
inline constexpr std::uint64_t distant_sentinel = max_file_size + (std::uint64_t{1} << 40U) + 0x5e1;

struct SentinelInputs {
  std::uint64_t size = 0;  ///< The larger of the file's size and `i_size`.
  std::uint64_t page_size = 0;
  /// All handles are O_WRONLY | O_APPEND. The sentinel is then near `size`, as is an append's file position.
  bool has_only_appenders = false;
  /// The writers' lowest RLIMIT_FSIZE above `size`. A write at that position would raise SIGXFSZ.
  std::optional<std::uint64_t> size_limit;
  std::uint64_t random_number = 0;
};

/// Returns a value beyond the page that contains `inputs.size`, or nothing if the limit leaves no room.
[[nodiscard]] std::optional<std::uint64_t> choose_sentinel(const SentinelInputs& inputs);

}  // namespace fieldlock::page_cache
