#pragma once

// What the preload library and the mount agree on. A library may be older or newer than the mount.

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace fieldlock {

/// An alias name is this prefix, an index of alias_digit_count decimal digits, and dashes.
inline constexpr std::string_view alias_name_prefix = ".fieldlock-alias-";
inline constexpr std::size_t alias_digit_count = 4;
/// One more than NAME_MAX, so no directory of the cluster has such an entry.
inline constexpr std::size_t alias_name_bytes = 256;
/// The `st_ino` of every alias. Some file systems permit longer names, where a user could plant that entry.
inline constexpr std::uint64_t alias_stat_number = 0xffff'fffd'a11a'5000;

}  // namespace fieldlock
