#pragma once

#include <cstddef>

namespace fieldlock {

/// Makes the calling thread allocate from memory that a background thread has touched ahead of its use. In a
/// virtual machine the first touch of a huge page can take 10 ms, which would stall an event loop. It does
/// nothing without jemalloc, or if the address space cannot be reserved.
void use_prefaulted_heap();

/// Does the same for all threads of the process, and stays `lead_bytes` ahead. Call it before any thread
/// starts.
void use_prefaulted_heap_in_all_threads(std::size_t lead_bytes);

}  // namespace fieldlock
