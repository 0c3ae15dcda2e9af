#pragma once

#include <atomic>

namespace fieldlock::client {

/// A lock for one writer thread and any number of readers. A reader writes only a cache line of its own
/// thread, so reads scale with cores, and the lock itself is one byte. A waiting writer stops new readers. A
/// thread holds at most one such lock at a time. The methods are those of std::shared_mutex.
class ReaderWriterLock {
 public:
  void lock();
  void unlock() { has_writer_.store(false, std::memory_order_release); }
  void lock_shared() const;
  static void unlock_shared();

 private:
  std::atomic<bool> has_writer_ = false;
};

}  // namespace fieldlock::client
