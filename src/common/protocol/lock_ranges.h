#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "fieldlock/file_lock_types.h"

namespace fieldlock {

/// One past the greatest offset of an off_t.
inline constexpr std::uint64_t lock_offset_end = std::uint64_t{1} << 63U;

struct LockRange {
  std::uint64_t start = 0;
  std::uint64_t end = lock_offset_end;  ///< Exclusive.
  FileLockMode mode = FileLockMode::exclusive;
  bool operator==(const LockRange&) const = default;
};

/// The mode of each offset of a file: ascending, disjoint and locked ranges. Adjacent ones differ in mode.
using LockRanges = std::vector<LockRange>;

[[nodiscard]] bool is_valid_ranges(const LockRanges& ranges);
/// Returns whether the range of `lock` is below lock_offset_end, and is the whole file for an flock.
[[nodiscard]] bool has_valid_range(const FileLock& lock);
[[nodiscard]] LockRange get_range(const FileLock& lock);
void set_range(FileLock& lock, const LockRange& range);
[[nodiscard]] FileLockMode get_strongest_mode(const LockRanges& ranges);

/// Gives each offset the mode `combine(left mode, right mode)`, which must keep two unlocked modes unlocked.
[[nodiscard]] LockRanges combine_ranges(const LockRanges& left, const LockRanges& right,
                                        absl::FunctionRef<FileLockMode(FileLockMode, FileLockMode)> combine);
/// Returns `ranges` with the mode of `range`, which may be unlocked, at its offsets.
[[nodiscard]] LockRanges replace_range(const LockRanges& ranges, const LockRange& range);
/// Gives each offset the weaker of its two modes.
[[nodiscard]] LockRanges intersect_ranges(const LockRanges& left, const LockRanges& right);

}  // namespace fieldlock
