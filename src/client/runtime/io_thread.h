#pragma once

#include <thread>
#include <vector>

#include "base/ids.h"
#include "client/runtime/handshake_limiter.h"
#include "client/session_core.h"
#include "net/event_loop.h"

namespace fieldlock::client {

/// An event loop on its own thread. Apart from EventLoop::post, only that thread uses it.
class IoThread {
 public:
  explicit IoThread(std::size_t server_count);
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  /// Joins the thread, so another one must call it.
  ~IoThread();

  /// Returns the IoThread that the caller runs on, or null.
  [[nodiscard]] static IoThread* get_current();

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  [[nodiscard]] HandshakeLimiter& get_handshake_limiter(ServerId server) {
    return handshake_limiters_[std::to_underlying(server)];
  }

  /// Flushes `core` at the end of this loop iteration.
  void request_flush(SessionCore& core) { unflushed_cores_.push_back(&core); }
  void cancel_flush(SessionCore& core) { std::erase(unflushed_cores_, &core); }

 private:
  void run();

  EventLoop loop_;
  std::vector<HandshakeLimiter> handshake_limiters_;
  std::vector<SessionCore*> unflushed_cores_;
  std::thread thread_;
};

}  // namespace fieldlock::client
