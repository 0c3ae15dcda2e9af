#pragma once

#include <cstddef>

#include "common/base/future.h"
#include "common/base/intrusive_list.h"

namespace fieldlock {

/// Bounds the memory of concurrent tasks, which it admits in FIFO order. One task alone may exceed the bound.
class ByteSemaphore {
 public:
  /// Queues for `byte_count` bytes, and holds them until it is destroyed. Await it before using the memory.
  class Permit {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    Permit(ByteSemaphore& semaphore, std::size_t byte_count)
        : semaphore_(semaphore), byte_count_(byte_count), admission_(semaphore.scheduler_) {
      semaphore_.waiters_.push_back(*this);
      semaphore_.admit_waiters();
    }
    ~Permit() {
      hook_.unlink();
      if (admission_.is_set()) semaphore_.used_bytes_ -= byte_count_;
      semaphore_.admit_waiters();
    }
    auto operator co_await() const { return admission_.operator co_await(); }

   private:
    friend class ByteSemaphore;
    ByteSemaphore& semaphore_;
    std::size_t byte_count_;
    Future<> admission_;
    ListHook hook_;
  };

  ByteSemaphore(Scheduler& scheduler, std::size_t max_bytes) : scheduler_(scheduler), max_bytes_(max_bytes) {}

 private:
  void admit_waiters() {
    while (!waiters_.empty() &&
           (used_bytes_ == 0 || used_bytes_ + waiters_.front().byte_count_ <= max_bytes_)) {
      used_bytes_ += waiters_.front().byte_count_;
      waiters_.front().admission_.set();
      waiters_.pop_front();
    }
  }

  Scheduler& scheduler_;
  std::size_t max_bytes_;
  std::size_t used_bytes_ = 0;
  IntrusiveList<Permit, &Permit::hook_> waiters_;
};

}  // namespace fieldlock
