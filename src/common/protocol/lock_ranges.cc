#include "common/protocol/lock_ranges.h"

#include <algorithm>
#include <span>

namespace fieldlock {
namespace {

/// Drops the leading `ranges` that end by `offset`. Returns the range of one mode that starts at `offset`.
LockRange advance_to_offset(std::span<const LockRange>& ranges, std::uint64_t offset) {
  while (!ranges.empty() && ranges.front().end <= offset) ranges = ranges.subspan(1);
  if (ranges.empty()) return {offset, lock_offset_end, FileLockMode::unlocked};
  const LockRange& next = ranges.front();
  if (next.start > offset) return {offset, next.start, FileLockMode::unlocked};
  return {offset, next.end, next.mode};
}

}  // namespace

bool is_valid_ranges(const LockRanges& ranges) {
  std::uint64_t previous_end = 0;
  for (const LockRange& range : ranges) {
    if (range.start < previous_end || range.end <= range.start || range.mode == FileLockMode::unlocked)
      return false;
    previous_end = range.end;
  }
  return previous_end <= lock_offset_end && ranges.size() <= max_file_lock_range_count;
}

bool has_valid_range(const FileLock& lock) {
  if (lock.kind == FileLockKind::flock) return lock.start == 0 && lock.length == 0;
  return lock.start < lock_offset_end && lock.length <= lock_offset_end - lock.start;
}

LockRange get_range(const FileLock& lock) {
  return {lock.start, lock.length == 0 ? lock_offset_end : lock.start + lock.length, lock.mode};
}

void set_range(FileLock& lock, const LockRange& range) {
  lock.mode = range.mode;
  lock.start = range.start;
  lock.length = range.end == lock_offset_end ? 0 : range.end - range.start;
}

FileLockMode get_strongest_mode(const LockRanges& ranges) {
  return ranges.empty() ? FileLockMode::unlocked : std::ranges::max(ranges, {}, &LockRange::mode).mode;
}

LockRanges combine_ranges(const LockRanges& left, const LockRanges& right,
                          absl::FunctionRef<FileLockMode(FileLockMode, FileLockMode)> combine) {
  LockRanges result;
  std::span remaining_left{left};
  std::span remaining_right{right};
  for (std::uint64_t offset = 0; offset < lock_offset_end;) {
    const LockRange left_part = advance_to_offset(remaining_left, offset);
    const LockRange right_part = advance_to_offset(remaining_right, offset);
    const LockRange part{offset, std::min(left_part.end, right_part.end),
                         combine(left_part.mode, right_part.mode)};
    if (!result.empty() && result.back().end == offset && result.back().mode == part.mode) {
      result.back().end = part.end;
    } else if (part.mode != FileLockMode::unlocked) {
      result.push_back(part);
    }
    offset = part.end;
  }
  return result;
}

LockRanges replace_range(const LockRanges& ranges, const LockRange& range) {
  return combine_ranges(ranges, {{range.start, range.end}}, [&](FileLockMode old_mode, FileLockMode mask) {
    return mask == FileLockMode::unlocked ? old_mode : range.mode;
  });
}

LockRanges intersect_ranges(const LockRanges& left, const LockRanges& right) {
  return combine_ranges(left, right,
                        [](FileLockMode first, FileLockMode second) { return std::min(first, second); });
}

}  // namespace fieldlock
