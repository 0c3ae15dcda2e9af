#pragma once

namespace fieldlock {

/// Returns the allocator's unused pages to the system. jemalloc does so by itself only while a process keeps
/// allocating. With another allocator it does nothing.
void release_free_memory();

}  // namespace fieldlock
