#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "server/transaction/byte_semaphore.h"

namespace fieldlock {

/// One semaphore for each key. A key without permits uses no memory.
template <class Key>
class KeyedSemaphore {
  struct Entry {
    Entry(Scheduler& scheduler, std::size_t capacity) : semaphore(scheduler, capacity) {}
    ByteSemaphore semaphore;
    std::size_t permit_count = 0;
  };

 public:
  /// Queues for `weight` of the capacity of `key`, and holds it until it is destroyed.
  class Permit {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    Permit(KeyedSemaphore& owner, const Key& key, std::size_t weight)
        : owner_(owner), entry_(owner.entries_.try_emplace(key, owner.scheduler_, owner.capacity_).first) {
      ++entry_->second.permit_count;
      permit_.emplace(entry_->second.semaphore, weight);
    }
    ~Permit() {
      permit_.reset();
      if (--entry_->second.permit_count == 0) owner_.entries_.erase(entry_);
    }
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
    auto operator co_await() const { return permit_->operator co_await(); }

   private:
    KeyedSemaphore& owner_;
    std::map<Key, Entry>::iterator entry_;
    std::optional<ByteSemaphore::Permit> permit_;
  };

  KeyedSemaphore(Scheduler& scheduler, std::size_t capacity) : scheduler_(scheduler), capacity_(capacity) {}

 private:
  Scheduler& scheduler_;
  std::size_t capacity_;
  std::map<Key, Entry> entries_;
};

}  // namespace fieldlock
