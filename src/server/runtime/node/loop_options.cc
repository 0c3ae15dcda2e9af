#include "server/runtime/node/loop_options.h"

#include "common/base/check.h"
#include "server/namespace/parallel_shards.h"

namespace fieldlock {

LoopLayout make_loop_layout(const LoopOptions& options, const ClusterMap& cluster_map) {
  check(options.get_loop_count() <= max_loop_count, "a server has at most max_loop_count loops");
  LoopLayout layout{.loop_count = options.get_loop_count()};
  if (options.session_loop_count > 0) layout.session_loops.clear();
  for (std::uint32_t index = 1; index <= options.session_loop_count; ++index)
    layout.session_loops.push_back(static_cast<LoopId>(index));
  for (std::uint32_t index = 0; options.shard_loop_count > 0 && index < cluster_map.shard_count; ++index) {
    const std::uint32_t loop_index =
        get_shard_loop_index(cluster_map, static_cast<ShardId>(index), options.shard_loop_count);
    layout.shard_loops.push_back(static_cast<LoopId>(1 + options.session_loop_count + loop_index));
  }
  return layout;
}

}  // namespace fieldlock
