#pragma once

#include <sys/stat.h>

#include "fieldlock/types.h"

namespace fieldlock {

/// Returns the S_IFMT bits of st_mode.
[[nodiscard]] constexpr mode_t get_type_bits(FileType type) {
  if (type == FileType::directory) return S_IFDIR;
  return type == FileType::symlink ? S_IFLNK : S_IFREG;
}

}  // namespace fieldlock
