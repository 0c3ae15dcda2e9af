#include "client/reader_writer_lock.h"

#include <chrono>
#include <thread>

namespace fieldlock::client {
namespace {

/// Twice the cache line, because processors prefetch lines in pairs.
constexpr std::size_t slot_alignment = 128;

/// Announces which lock one thread reads under. Slots are reused and never freed, so a writer scans them
/// without a lock.
struct alignas(slot_alignment) ReaderSlot {
  std::atomic<const ReaderWriterLock*> held_lock = nullptr;
  std::atomic<bool> is_assigned = true;
  ReaderSlot* next = nullptr;
};

std::atomic<ReaderSlot*> first_slot = nullptr;
thread_local ReaderSlot* thread_slot = nullptr;

struct SlotReleaser {
  ~SlotReleaser() {
    thread_slot->is_assigned = false;
    thread_slot = nullptr;
  }
};

/// Sleeps after a short spin. A yield would not let a holder with a lower priority run on this core.
template <class Condition>
void wait_while(Condition is_blocked) {
  constexpr int max_yield_count = 16;
  for (int count = 0; is_blocked(); ++count) {
    if (count < max_yield_count) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(std::chrono::microseconds{50});
    }
  }
}

ReaderSlot* assign_slot() {
  thread_local const SlotReleaser releaser;
  for (ReaderSlot* slot = first_slot; slot != nullptr; slot = slot->next) {
    if (!slot->is_assigned.exchange(true)) return slot;
  }
  auto* slot = new ReaderSlot{.next = first_slot};
  while (!first_slot.compare_exchange_weak(slot->next, slot)) {
  }
  return slot;
}

}  // namespace

// Each side stores its flag and then loads the other's, both sequentially consistent, so at least one of
// them sees the other.

void ReaderWriterLock::lock() {
  has_writer_ = true;
  for (const ReaderSlot* slot = first_slot; slot != nullptr; slot = slot->next) {
    wait_while([&] { return slot->held_lock == this; });
  }
}

void ReaderWriterLock::lock_shared() const {
  if (thread_slot == nullptr) [[unlikely]]
    thread_slot = assign_slot();
  thread_slot->held_lock = this;
  while (has_writer_) [[unlikely]] {
    thread_slot->held_lock = nullptr;
    wait_while([&] { return has_writer_.load(); });
    thread_slot->held_lock = this;
  }
}

void ReaderWriterLock::unlock_shared() { thread_slot->held_lock.store(nullptr, std::memory_order_release); }

}  // namespace fieldlock::client
