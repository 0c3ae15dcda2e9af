#pragma once

// The `st_ino` of an inode on a mount. An InodeId has its shards in the highest bits, so programs that keep
// it in a double, as Node.js does, would take consecutive files for one. This bijection keeps the counter,
// and replaces the other 25 bits with their rank. Below 2^53 are all inodes that were created as
// non-directories, and the directories of up to 78 shards, whatever their counters. The mapping must never
// change.

#include <cstdint>

#include "common/base/ids.h"

namespace fieldlock {

[[nodiscard]] std::uint64_t to_stat_number(InodeId inode);
[[nodiscard]] InodeId to_inode_id(std::uint64_t stat_number);

}  // namespace fieldlock
