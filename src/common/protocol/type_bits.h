#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <memory>
#include <string_view>
#include <utility>

#include "fieldlock/types.h"

namespace fieldlock {

/// The S_IFMT bits of st_mode, indexed by FileType.
inline constexpr std::array<mode_t, std::to_underlying(FileType::last) + 1> file_type_bits{
    S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK};

[[nodiscard]] constexpr mode_t get_type_bits(FileType type) {
  return file_type_bits.at(std::to_underlying(type));
}

/// `mode` is an st_mode.
[[nodiscard]] constexpr FileType get_file_type(mode_t mode) {
  return static_cast<FileType>(std::ranges::find(file_type_bits, mode & S_IFMT) - file_type_bits.begin());
}

/// A device keeps its number, in decimal, where a symlink keeps its target.
[[nodiscard]] constexpr bool has_link_target(FileType type) {
  return type == FileType::symlink || is_device(type);
}

/// A device keeps its number as its link target.
inline std::uint64_t decode_device_number(std::string_view link_target) {
  std::uint64_t device_number = 0;
  std::from_chars(std::to_address(link_target.begin()), std::to_address(link_target.end()), device_number);
  return device_number;
}

}  // namespace fieldlock
