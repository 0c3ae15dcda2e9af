#pragma once

// The reserve is a file of allocated blocks without data, and a directory of empty files beside it. If
// another program fills the disk, releasing them gives the server room for deletes and for a restart. The
// functions block, and ignore errors, because a server also works without a reserve.

#include <cstdint>
#include <filesystem>

namespace fieldlock {

/// Allocates the reserve while `space` is ample, and releases all but its part for a restart when it is
/// scarce.
void adjust_disk_reserve(const std::filesystem::path& path, const std::filesystem::space_info& space,
                         std::uint64_t store_bytes);

/// With fewer available inodes than the reserve has, the disk is low.
inline constexpr std::uint64_t reserved_inode_count = 64;

/// Returns the largest value if the file system of `path` reports no limit.
[[nodiscard]] std::uint64_t count_available_inodes(const std::filesystem::path& path);

/// As adjust_disk_reserve, for the empty files.
void adjust_inode_reserve(const std::filesystem::path& path, std::uint64_t available_inode_count);

/// Deletes the reserve if the disk has no room for the files that a starting server writes.
void release_disk_reserve_for_start(const std::filesystem::path& path);

}  // namespace fieldlock
