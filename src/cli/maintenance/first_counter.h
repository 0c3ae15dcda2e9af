#pragma once

// The inode counter at which a restored cluster starts.

#include <algorithm>
#include <cstdint>
#include <string>

#include "server/namespace/rows.h"

namespace fieldlock {

/// Returns a counter above `used_end`, that of the backup. The backup's cluster went on allocating, so a gap
/// keeps the handles and contents of its later inodes from matching new inodes. Other restores of the backup
/// cannot be known, so `random_value` selects among an eighth of the free counters.
[[nodiscard]] inline std::uint64_t select_first_counter(std::uint64_t used_end, std::uint64_t random_value) {
  constexpr std::uint64_t max_gap = std::uint64_t{1} << 32U;
  const std::uint64_t free_count = (std::uint64_t{1} << inode_counter_bit_count) - used_end;
  return used_end + std::min(max_gap, free_count / 16) + (random_value % ((free_count / 8) + 1));
}

/// The root's shard stores the counter under this key. It sorts after the identity, so version 0.2 ignores
/// it.
[[nodiscard]] inline std::string make_first_counter_key() {
  return make_key(RowKind::identity, InodeId{std::to_underlying(root_inode) + 1});
}

/// The root's shard of a restored cluster stores the BackupHeader::time_ns of its backup under this key.
[[nodiscard]] inline std::string make_backup_time_key() { return make_first_counter_key() + 't'; }

}  // namespace fieldlock
