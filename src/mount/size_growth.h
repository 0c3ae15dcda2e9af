#pragma once

#include <cstdint>

#include "mount/file_system.h"

namespace fieldlock::mount {

/// Must precede each reply that gives the kernel `size` as that of the regular file `inode`.
///
/// The kernel pads the last cached page of a file with zeros. For such a reply it first raises its size and
/// then drops the pages, so a concurrent read would return that padding. This function does both in the
/// opposite order.
void prepare_size_growth(const Request& request, InodeId inode, std::uint64_t size);

}  // namespace fieldlock::mount
