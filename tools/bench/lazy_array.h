#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstdlib>

#include "common/base/check.h"

namespace fieldlock::bench {

/// An unbounded array of atomic values that start as zero. Chunks double in size and come from calloc, so
/// only pages that are written become resident, and no access takes a lock.
template <class Value>
class LazyArray {
 public:
  ~LazyArray() {
    for (const auto& chunk : chunks_) std::free(static_cast<void*>(chunk.load()));
  }

  std::atomic_ref<Value> operator[](std::uint64_t index) const {
    const std::uint64_t position = index + first_chunk_size;
    const std::uint64_t chunk_size = std::bit_floor(position);
    std::atomic<Value*>& slot = chunks_.at(std::countr_zero(chunk_size / first_chunk_size));
    Value* chunk = slot.load();
    if (chunk == nullptr) {
      auto* allocated =
          static_cast<Value*>(std::calloc(chunk_size, sizeof(Value)));  // NOLINT(bugprone-sizeof-*)
      check(allocated != nullptr, "calloc provides the per-file state");
      if (slot.compare_exchange_strong(chunk, allocated)) {
        chunk = allocated;
      } else {
        std::free(static_cast<void*>(allocated));
      }
    }
    return std::atomic_ref<Value>{chunk[position - chunk_size]};
  }

 private:
  static constexpr std::uint64_t first_chunk_size = 256;
  mutable std::array<std::atomic<Value*>, 32> chunks_{};
};

}  // namespace fieldlock::bench
