#pragma once

#include "cli/maintenance/cut.h"
#include "cli/maintenance/scrub.h"

namespace fieldlock {

/// Compares every row of the replicas of `shard`, by digests that their servers compute. Adds the first
/// difference of each replica from the majority to `report`, and the voters that it could not compare.
Task<OrError<>> compare_replicas(Cut& cut, ShardId shard, ScrubReport& report);

}  // namespace fieldlock
