#pragma once

#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace fieldlock {

enum class LockGranularity : std::uint8_t {
  group,
  inode,              ///< The simple groups of an inode share one lock.
  inode_and_dirstat,  ///< A change of a directory's entries takes that lock too.
};

/// Reads FIELDLOCK_LOCK_GRANULARITY, which must be equal on all servers. See journal/lock-granularity.md.
inline LockGranularity get_lock_granularity() {
  static const LockGranularity granularity = [] {
    const char* variable = std::getenv("FIELDLOCK_LOCK_GRANULARITY");
    const std::string_view value = variable == nullptr ? "" : variable;
    if (value == "inode_and_dirstat") return LockGranularity::inode_and_dirstat;
    return value == "inode" ? LockGranularity::inode : LockGranularity::group;
  }();
  return granularity;
}

}  // namespace fieldlock
