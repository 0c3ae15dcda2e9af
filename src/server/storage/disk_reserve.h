#pragma once

// The reserve is a file of allocated blocks without data, and a directory of empty files beside it. If
// another program fills the disk, releasing them gives the server room for deletes and for a restart. That
// program, or the blocks that ext4 keeps for root, can absorb what is released, so a second directory has
// files whose blocks are used in place. The functions block, and ignore errors, because a server also works
// without a reserve.

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace fieldlock {

/// The name of the reserve, in the parent of the journal's and the store's directories.
inline constexpr std::string_view disk_reserve_name = "reserve";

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

/// Each reserved file is empty, and has this many allocated bytes.
inline constexpr std::uint64_t reserved_file_bytes = std::uint64_t{1} << 20U;

/// The last files are kept for a start.
enum class ReserveUse : std::uint8_t { running, start };

/// Allocates the missing reserved files while `space` is ample.
void refill_reserved_files(const std::filesystem::path& path, const std::filesystem::space_info& space);

/// Renames a reserved file to `destination`, which is in the journal or the store. Returns false if there is
/// none.
[[nodiscard]] bool take_reserved_file(const std::filesystem::path& destination, ReserveUse use);

/// Deletes the reserve if the disk has no room for the files that a starting server writes.
void release_disk_reserve_for_start(const std::filesystem::path& path);

}  // namespace fieldlock
