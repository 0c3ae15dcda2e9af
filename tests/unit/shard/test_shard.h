#pragma once

#include "server/namespace/shard_namespace.h"
#include "unit/state/test_state.h"

namespace fieldlock {

/// One shard's namespace, without the background work of an authority.
struct TestShard : TestState {
  TestShard(ManualScheduler& test_scheduler, const ClusterMap& cluster_map, ShardId shard)
      : TestState(test_scheduler),
        space{.cluster_map = cluster_map,
              .shard = shard,
              .state = state,
              .locks = locks,
              .on_part_changed = [](const PartChange& /*change*/) {}} {}

  LockTable locks{scheduler};
  ShardNamespace space;
};

}  // namespace fieldlock
