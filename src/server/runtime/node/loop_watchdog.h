#pragma once

#include <functional>

#include "common/base/task.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Detects, on the peer loop, that another loop of the server has stopped or is far behind its input.
class LoopWatchdog {
 public:
  /// `poll_loops` must end when every loop has answered it. A server with one loop never calls it.
  LoopWatchdog(ServerContext context, Duration stall_timeout, std::function<Task<>()> poll_loops);

  [[nodiscard]] bool has_stalled_loop() const { return missed_tick_count_ >= ticks_per_timeout; }

 private:
  /// It counts its own ticks instead of time, so that a pause of the whole process is no stall.
  static constexpr std::int64_t ticks_per_timeout = 10;

  void schedule_tick();
  void run_tick();
  Task<> run_poll();

  ServerContext context_;
  Duration tick_interval_;
  std::function<Task<>()> poll_loops_;
  std::int64_t missed_tick_count_ = 0;
  Timer timer_;
  TaskScope poll_;
};

}  // namespace fieldlock
