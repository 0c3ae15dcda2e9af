#include "client/reader_writer_lock.h"

#include <array>
#include <bit>
#include <chrono>
#include <thread>

namespace fieldlock::client {
namespace {

/// Twice the cache line, because processors prefetch lines in pairs.
constexpr std::size_t slot_alignment = 128;
constexpr std::size_t list_count = 64;

/// Announces which lock one thread reads under. Slots are reused and never freed, so a writer scans them
/// without a lock.
struct alignas(slot_alignment) ReaderSlot {
  std::atomic<const ReaderWriterLock*> held_lock = nullptr;
  std::atomic<bool> is_assigned = true;
  ReaderSlot* next = nullptr;
  std::uint64_t list_bit = 0;
};

std::array<std::atomic<ReaderSlot*>, list_count> first_slots{};
std::atomic<std::size_t> slot_count = 0;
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
  for (const std::atomic<ReaderSlot*>& first_slot : first_slots) {
    for (ReaderSlot* slot = first_slot; slot != nullptr; slot = slot->next) {
      if (!slot->is_assigned.exchange(true)) return slot;
    }
  }
  const std::size_t list_index = slot_count++ % list_count;
  std::atomic<ReaderSlot*>& first_slot = first_slots.at(list_index);
  auto* slot = new ReaderSlot{.next = first_slot, .list_bit = std::uint64_t{1} << list_index};
  while (!first_slot.compare_exchange_weak(slot->next, slot)) {
  }
  return slot;
}

}  // namespace

// Each side stores its flags and then loads the other's, both sequentially consistent, so at least one of
// them sees the other.

void ReaderWriterLock::lock() {
  has_writer_ = true;
  for (std::uint64_t mask = reader_list_mask_; mask != 0; mask &= mask - 1) {
    for (const ReaderSlot* slot = first_slots.at(std::countr_zero(mask)); slot != nullptr; slot = slot->next)
      wait_while([&] { return slot->held_lock == this; });
  }
}

void ReaderWriterLock::lock_shared() const {
  if (thread_slot == nullptr) [[unlikely]]
    thread_slot = assign_slot();
  if ((reader_list_mask_ & thread_slot->list_bit) == 0) [[unlikely]]
    reader_list_mask_ |= thread_slot->list_bit;
  thread_slot->held_lock = this;
  while (has_writer_) [[unlikely]] {
    thread_slot->held_lock = nullptr;
    wait_while([&] { return has_writer_.load(); });
    thread_slot->held_lock = this;
  }
}

void ReaderWriterLock::unlock_shared() { thread_slot->held_lock.store(nullptr, std::memory_order_release); }

}  // namespace fieldlock::client
