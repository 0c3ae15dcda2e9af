#pragma once

#include <cstddef>

namespace fieldlock {

/// Starts to load `byte_count` bytes at `address` into the CPU cache. They need not be valid memory.
inline void prefetch_bytes(const void* address, std::size_t byte_count) {
  constexpr std::size_t cache_line_bytes = 64;
  const auto* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < byte_count; offset += cache_line_bytes)
    __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + byte_count - 1);
}

}  // namespace fieldlock
