#pragma once

#include <cstddef>
#include <list>
#include <memory>

#include "base/scheduler.h"

namespace fieldlock::client {

/// Bounds the handshakes that one I/O thread runs with one server. Sessions that connect at once try further
/// servers while they wait; a queued attempt costs neither a descriptor nor a TLS handshake.
class HandshakeLimiter {
 public:
  /// A position in the queue, and then the right to run a handshake. Destruction gives up either.
  class Permit {
   public:
    /// `start` runs when the handshake may begin, possibly at once. It must not destroy a Permit.
    Permit(HandshakeLimiter& limiter, Action start)
        : limiter_(limiter),
          start_(std::move(start)),
          position_(limiter.queue_.insert(limiter.queue_.end(), this)) {
      limiter_.start_queued_handshakes();
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      if (is_running_) {
        --limiter_.running_count_;
        limiter_.start_queued_handshakes();
      } else {
        limiter_.queue_.erase(position_);
      }
    }

   private:
    friend HandshakeLimiter;
    HandshakeLimiter& limiter_;
    Action start_;
    std::list<Permit*>::iterator position_;
    bool is_running_ = false;
  };

  static constexpr std::size_t max_running_count = 16;

 private:
  void start_queued_handshakes() {
    while (running_count_ < max_running_count && !queue_.empty()) {
      Permit* permit = queue_.front();
      queue_.pop_front();
      ++running_count_;
      permit->is_running_ = true;
      permit->start_();
    }
  }

  std::list<Permit*> queue_;
  std::size_t running_count_ = 0;
};

}  // namespace fieldlock::client
