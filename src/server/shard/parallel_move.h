#pragma once

#include <cstdint>
#include <optional>

#include "common/protocol/layout.h"

namespace fieldlock {

/// Moves names to a parallel shard; see parallel_shards.h.
struct ParallelMove {
  HashRange fragment;
  bool is_split = false;  ///< Only the upper half of `fragment` moves.
  ShardId destination{};
  bool operator==(const ParallelMove&) const = default;
};

/// Returns a move from `source` that spreads its server's share of `layout` more evenly over the loops. It
/// splits a fragment only if a loop would otherwise have none.
[[nodiscard]] std::optional<ParallelMove> find_parallel_move(const ClusterMap& cluster_map,
                                                             const Layout& layout, ShardId source,
                                                             std::uint32_t shard_loop_count);

}  // namespace fieldlock
