#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "fieldlock/file_lock_types.h"

namespace fieldlock::campaign {

/// An interval of the history clock throughout which the library has promised `lock` to its owner.
struct LockHold {
  FileLock lock;  ///< Its owner is unique among all processes.
  std::int64_t start_ns = 0;
  std::int64_t end_ns = 0;
  bool is_lost = false;  ///< The library reported that the lock ended after end_ns.
};

/// Returns one line.
[[nodiscard]] std::string format_lock_hold(const LockHold& hold);
/// Appends the lines of `path` to `holds`. Throws std::runtime_error on a malformed line.
void read_lock_holds(const std::filesystem::path& path, std::vector<LockHold>& holds);

/// Returns a message for each hold that starts during a conflicting one.
[[nodiscard]] std::vector<std::string> find_overlapping_holds(std::vector<LockHold> holds);

}  // namespace fieldlock::campaign
