#include "client/reader_writer_lock.h"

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
    while (slot->held_lock == this) std::this_thread::yield();
  }
}

void ReaderWriterLock::lock_shared() const {
  if (thread_slot == nullptr) [[unlikely]]
    thread_slot = assign_slot();
  thread_slot->held_lock = this;
  while (has_writer_) [[unlikely]] {
    thread_slot->held_lock = nullptr;
    while (has_writer_) std::this_thread::yield();
    thread_slot->held_lock = this;
  }
}

void ReaderWriterLock::unlock_shared() { thread_slot->held_lock.store(nullptr, std::memory_order_release); }

}  // namespace fieldlock::client
