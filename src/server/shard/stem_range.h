#pragma once

// A stem range is the hashes that share the bits of one stem. These functions spread one over the servers'
// shard loops.

#include <cstdint>
#include <optional>

#include "common/protocol/layout.h"
#include "server/namespace/rows.h"
#include "server/namespace/shard_namespace.h"

namespace fieldlock {

/// A directory, or one of its stem ranges, spreads by itself over at most this many servers.
inline constexpr std::uint32_t max_automatic_server_count = 64;

/// Returns the fragment of `part` that has most of the stem range of `stem_hash`, or nothing if `part` has
/// little more than one loop's share of that range.
[[nodiscard]] std::optional<PartRow::OwnedFragment> find_stem_fragment_to_split(const ShardNamespace& space,
                                                                                const PartRow& part,
                                                                                std::uint64_t stem_hash);

/// Returns the shard with the least of the stem range that contains `moved`, or moved.shard if a move would
/// not make the shares more even.
[[nodiscard]] ShardId choose_stem_destination(const ShardNamespace& space, ShardId home, const Layout& layout,
                                              Fragment moved);

}  // namespace fieldlock
