#pragma once

#include <atomic>
#include <cstdint>

namespace fieldlock::client {

/// A lock for one writer thread and any number of readers. A reader writes only a cache line of its own
/// thread, so reads scale with cores. A waiting writer stops new readers. A
/// thread holds at most one such lock at a time. The methods are those of std::shared_mutex.
class ReaderWriterLock {
 public:
  void lock();
  void unlock() { has_writer_.store(false, std::memory_order_release); }
  void lock_shared() const;
  static void unlock_shared();

 private:
  std::atomic<bool> has_writer_ = false;
  /// A bit for each list of reader slots from which this lock was ever held. A writer scans only those lists,
  /// because the slot of an active reader of another lock costs it a cache miss.
  mutable std::atomic<std::uint64_t> reader_list_mask_ = 0;
};

}  // namespace fieldlock::client
