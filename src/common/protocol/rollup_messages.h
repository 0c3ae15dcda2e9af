#pragma once

// A rollup updates the recursive totals of all levels of a deep tree in parallel. See docs/design/totals.md.

#include <cstdint>
#include <optional>
#include <vector>

#include "common/protocol/totals.h"
#include "common/protocol/transaction_messages.h"

namespace fieldlock {

/// Its authority coordinates all rollups, one at a time.
inline constexpr ShardId rollup_shard = get_home_shard(root_inode);

/// Requests a rollup of the ancestors of `directory`.
struct RollupNotice {
  using Result = Completion;
  InodeId directory{};
};

/// The steps of a rollup, in order. Each starts when the previous one has ended for all directories.
enum class RollupStep : std::uint8_t {
  suspend,  ///< Suspends the regular reports, and returns the totals once the parent's home has them.
  read,     ///< Returns the totals. It needs no rollup.
  predict,  ///< Reports the given totals, unless the suspension has ended.
  resume,   ///< Also stores the given skip pointers.
  /// Not part of a rollup. Returns a page of the sampled directories after the given one that have at least
  /// its subdirectory count on this shard.
  scan,
  last = scan,
};

struct DirectoryTotals {
  InodeId directory{};
  Counts counts;
  InodeId parent{};        ///< Only in a result. Zero if the directory is removed or its report was deferred.
  InodeId skip_pointer{};  ///< Zero, or the nearest sampled ancestor of a sampled directory.
};

struct RollupResult {
  std::vector<DirectoryTotals> directories;  ///< Empty after `predict` and `resume`.
  std::optional<InodeId> scan_position;      ///< The directory after which an incomplete scan continues.
};

/// One step for directories with one home shard.
struct RollupRequest {
  using Result = RollupResult;
  std::uint64_t rollup_id = 0;
  RollupStep step{};
  std::vector<DirectoryTotals> directories;
};

}  // namespace fieldlock
