#pragma once

// The reserve is a file of allocated blocks without data. If another program fills the disk, releasing them
// gives the server room for deletes and for a restart. Both functions block, and ignore errors, because a
// server also works without a reserve.

#include <cstdint>
#include <filesystem>

namespace fieldlock {

/// Allocates the reserve while `space` is ample, and releases all but its part for a restart when it is
/// scarce.
void adjust_disk_reserve(const std::filesystem::path& path, const std::filesystem::space_info& space,
                         std::uint64_t store_bytes);

/// Deletes the reserve if the disk has no room for the files that a starting server writes.
void release_disk_reserve_for_start(const std::filesystem::path& path);

}  // namespace fieldlock
