#pragma once

#include <cstddef>
#include <cstdint>

#include "common/base/clock.h"
#include "common/base/work_queue.h"
#include "common/protocol/cluster_map.h"
#include "server/mesh/endpoint.h"

namespace fieldlock {

/// A server has a peer loop, then its session loops, then its shard loops.
struct LoopOptions {
  [[nodiscard]] std::uint32_t get_loop_count() const { return 1 + session_loop_count + shard_loop_count; }

  std::uint32_t session_loop_count = 0;  ///< With 0, the peer loop serves the clients.
  std::uint32_t shard_loop_count = 0;    ///< With 0, the peer loop runs the authorities.
  /// While a loop has not answered the peer loop for this long, the server exchanges no frames with others.
  Duration stall_timeout = 500ms;
  WorkOptions work;
};

[[nodiscard]] LoopLayout make_loop_layout(const LoopOptions& options, const ClusterMap& cluster_map);

}  // namespace fieldlock
