#pragma once

#include "server/runtime/node/loop_options.h"
#include "simulation/world.h"

namespace fieldlock::simulation {

/// The servers of a cluster, and the incarnations of a server, may have different loop counts.
[[nodiscard]] inline LoopOptions draw_loop_options(Random& random) {
  if (random.draw_percent(30)) return {};
  return {.session_loop_count = random.pick({0U, 1U, 2U, 3U}),
          .shard_loop_count = random.pick({0U, 1U, 2U, 4U}),
          .stall_timeout = random.pick<Duration>({LoopOptions{}.stall_timeout, 200ms}),
          .work = random.pick<WorkOptions>({{}, {.budget = 1, .immediate_call_budget = 1}})};
}

}  // namespace fieldlock::simulation
