#pragma once

#include <array>
#include <functional>

#include "cli/recovery/repair.h"
#include "cli/recovery/scratch_database.h"
#include "cli/recovery/surviving_copies.h"

namespace fieldlock {

/// The rows that refer to other shards. A row of any other kind refers only to its own shard, whose copy is
/// consistent.
inline constexpr std::array repaired_row_kinds{RowKind::entry,     RowKind::inode, RowKind::link,
                                               RowKind::directory, RowKind::part,  RowKind::layout,
                                               RowKind::usage};

struct TreeRepairOptions {
  std::string orphan_directory_name;  ///< In the root. It is created only if there is an orphan.
  std::int64_t time_ns = 0;
  std::function<void(const Repair&)> on_repair;
  std::function<void(std::uint64_t entry_count)> on_progress;
};

struct TreeRepairResult {
  std::uint64_t allocator_end = 0;  ///< As in BackupHeader.
  std::int64_t latest_change_time_ns = 0;
};

/// Puts the rows of repaired_row_kinds into `output`, as one tree with exact links and totals. It keeps every
/// inode, although each copy may be of a different time. Its memory grows with the number of directories.
TreeRepairResult repair_tree(const SurvivingCopies& copies, ScratchDatabase& scratch, ShardTables& output,
                             const TreeRepairOptions& options);

}  // namespace fieldlock
