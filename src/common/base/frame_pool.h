#pragma once

// Free lists of coroutine frames, one for each thread and size class.

#include <cstddef>

namespace fieldlock {

[[nodiscard]] void* allocate_frame(std::size_t byte_count);
void free_frame(void* frame, std::size_t byte_count) noexcept;

}  // namespace fieldlock
