#pragma once

#include <cstdlib>

namespace fieldlock {

/// Returns whether FIELDLOCK_EAGER_APPLY is set. Entries then go to the memtable as they commit, and a
/// checkpoint only flushes it. See journal/apply-path.md.
inline bool is_apply_eager() {
  static const bool is_set = std::getenv("FIELDLOCK_EAGER_APPLY") != nullptr;
  return is_set;
}

}  // namespace fieldlock
