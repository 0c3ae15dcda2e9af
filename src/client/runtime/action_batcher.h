#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "common/net/event_loop.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

/// Posts a session's actions to its I/O thread, in order. The calls of a flow with a backlog in the SendPacer
/// would only wait there, so they share one wakeup in each batch_interval.
class ActionBatcher {
 public:
  static constexpr Duration batch_interval = 2ms;

  explicit ActionBatcher(EventLoop& loop) : loop_(loop) {}

  /// Thread-safe. `flow` is that of the call which `action` starts, if any.
  void post_action(Action action, std::optional<CallFlow> flow = std::nullopt);

  // Only the I/O thread may call these.

  /// Batches the calls of `flow` until an interval has none. It has no effect while a flow is batched.
  void start_batching(CallFlow flow);
  /// Posts the batched actions. It must precede a destruction on another thread.
  void stop_batching();

 private:
  /// The caller holds mutex_.
  void post_batch();
  void schedule_batch();

  EventLoop& loop_;
  Timer timer_;
  std::atomic<bool> is_batching_ = false;  ///< Changes under mutex_, and only while batch_ is empty.
  std::mutex mutex_;
  CallFlow batched_flow_;      ///< Guarded by mutex_.
  std::vector<Action> batch_;  ///< Guarded by mutex_.
};

}  // namespace fieldlock::client
