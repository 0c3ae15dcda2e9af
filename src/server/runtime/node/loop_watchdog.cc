#include "server/runtime/node/loop_watchdog.h"

namespace fieldlock {

LoopWatchdog::LoopWatchdog(ServerContext context, Duration stall_timeout, std::function<Task<>()> poll_loops)
    : context_(context),
      tick_interval_(stall_timeout / ticks_per_timeout),
      poll_loops_(std::move(poll_loops)) {
  if (context.mesh.get_layout().loop_count > 1) schedule_tick();
}

void LoopWatchdog::schedule_tick() {
  timer_ = {context_.scheduler, tick_interval_, [this] { run_tick(); }};
}

void LoopWatchdog::run_tick() {
  schedule_tick();
  if (poll_.get_task_count() == 0) return poll_.spawn(run_poll());
  if (++missed_tick_count_ == ticks_per_timeout) context_.counters.record("server.loop_stalled");
}

Task<> LoopWatchdog::run_poll() {
  co_await poll_loops_();
  missed_tick_count_ = 0;
}

}  // namespace fieldlock
