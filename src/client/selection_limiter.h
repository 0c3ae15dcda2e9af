#pragma once

#include <cstddef>
#include <list>
#include <memory>

#include "common/base/scheduler.h"

namespace fieldlock::client {

/// Bounds how many sessions of one thread start a connection at once, also after an outage. Without it, the
/// handshakes of thousands of sessions delay each other until every session tries every server in parallel.
class SelectionLimiter {
 public:
  /// A position in the queue, and then the right to select a server. Destruction gives up either.
  class Permit {
   public:
    /// `start` runs when the selection may begin, possibly at once. It must not destroy a Permit.
    Permit(SelectionLimiter& limiter, Action start)
        : limiter_(limiter),
          start_(std::move(start)),
          position_(limiter.queue_.insert(limiter.queue_.end(), this)) {
      limiter_.start_queued_selections();
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      if (is_running_) {
        --limiter_.running_count_;
        limiter_.start_queued_selections();
      } else {
        limiter_.queue_.erase(position_);
      }
    }

   private:
    friend SelectionLimiter;
    SelectionLimiter& limiter_;
    Action start_;
    std::list<Permit*>::iterator position_;
    bool is_running_ = false;
  };

  static constexpr std::size_t max_running_count = 32;

 private:
  void start_queued_selections() {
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
