#include "server/runtime/node/loop_options.h"

#include "common/base/check.h"

namespace fieldlock {

LoopLayout make_loop_layout(const LoopOptions& options, const ClusterMap& /*cluster_map*/,
                            ServerId /*server*/) {
  check(options.get_loop_count() <= max_loop_count, "a server has at most max_loop_count loops");
  LoopLayout layout{.loop_count = options.get_loop_count()};
  if (options.session_loop_count > 0) layout.session_loops.clear();
  for (std::uint32_t index = 1; index <= options.session_loop_count; ++index)
    layout.session_loops.push_back(static_cast<LoopId>(index));
  return layout;
}

}  // namespace fieldlock
