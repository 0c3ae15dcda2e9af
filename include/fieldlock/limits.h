#pragma once

#include <cstddef>
#include <cstdint>

namespace fieldlock {

inline constexpr std::size_t max_name_bytes = 255;
/// Includes the terminating NUL, like PATH_MAX. Also bounds a symlink's target.
inline constexpr std::size_t max_path_bytes = 4096;
inline constexpr std::size_t max_symlink_follow_count = 40;
inline constexpr std::size_t max_xattr_name_bytes = 255;
inline constexpr std::size_t max_xattr_value_bytes = std::size_t{64} * 1024;
/// Sum of the names and values of one inode.
inline constexpr std::size_t max_xattr_total_bytes = std::size_t{1024} * 1024;
inline constexpr std::size_t max_xattr_count = 4096;
/// Of one access ACL or default ACL.
inline constexpr std::size_t max_acl_entry_count = 64;
inline constexpr std::uint32_t max_link_count = 1'000'000'000;
/// 1 EiB. Byte totals are 64-bit sums of sizes.
inline constexpr std::uint64_t max_file_size_bytes = std::uint64_t{1} << 60U;
/// Of PublishFile::bytes. FileContents::publish takes any number.
inline constexpr std::size_t max_published_bytes = std::size_t{32} * 1024;
inline constexpr std::size_t max_supplementary_gid_count = 1024;
inline constexpr std::uint32_t max_fragment_count = 1024;
inline constexpr std::uint32_t max_list_entry_count = 10'000;
/// Calls that one session has in flight. A further call fails with `retry`.
inline constexpr std::size_t max_session_call_count = 65'536;
/// Explicit locks that one session holds at once.
inline constexpr std::size_t max_session_lock_count = 256;
/// Explicit locks on one inode. At this count, a shared locker breaks the oldest after one lease.
inline constexpr std::size_t max_inode_lock_holder_count = 8192;

}  // namespace fieldlock
