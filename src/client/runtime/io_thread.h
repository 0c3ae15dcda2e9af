#pragma once

#include <thread>
#include <vector>

#include "client/selection_limiter.h"
#include "client/session_core.h"
#include "common/net/event_loop.h"

namespace fieldlock::client {

/// An event loop on its own thread. Apart from EventLoop::post, only that thread uses it.
class IoThread {
 public:
  IoThread();
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  /// Joins the thread, so another one must call it.
  ~IoThread();

  /// Returns the IoThread that the caller runs on, or null.
  [[nodiscard]] static IoThread* get_current();

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  [[nodiscard]] SelectionLimiter& get_selection_limiter() { return selection_limiter_; }

  /// Flushes `core` at the end of this loop iteration.
  void request_flush(SessionCore& core) { unflushed_cores_.push_back(&core); }
  void cancel_flush(SessionCore& core) { std::erase(unflushed_cores_, &core); }

 private:
  void run();

  EventLoop loop_;
  SelectionLimiter selection_limiter_;
  std::vector<SessionCore*> unflushed_cores_;
  std::thread thread_;
};

}  // namespace fieldlock::client
