#pragma once

// The state machine of a file lock: the mode that one owner has at one offset.

#include <array>
#include <utility>

#include "fieldlock/file_lock_types.h"

namespace fieldlock {

struct FileLockTransition {
  bool is_acquisition = false;  ///< The new mode must be compatible with that of every other owner.
  bool wakes_waiters = false;
};

constexpr FileLockTransition get_transition(FileLockMode held, FileLockMode requested) {
  constexpr FileLockTransition keep{};
  constexpr FileLockTransition acquire{.is_acquisition = true};
  constexpr FileLockTransition release{.wakes_waiters = true};
  // clang-format off
  constexpr std::array<std::array<FileLockTransition, 3>, 3> table{{
    // requested:     unlocked shared   exclusive
    /* unlocked  */ {{keep,    acquire, acquire}},
    /* shared    */ {{release, keep,    acquire}},
    /* exclusive */ {{release, release, keep}},
  }};
  // clang-format on
  return table.at(std::to_underlying(held)).at(std::to_underlying(requested));
}

/// Returns whether two owners can have these modes at one offset.
constexpr bool is_compatible(FileLockMode first, FileLockMode second) {
  // clang-format off
  constexpr std::array<std::array<bool, 3>, 3> table{{
    //                unlocked shared exclusive
    /* unlocked  */ {{true,    true,  true}},
    /* shared    */ {{true,    true,  false}},
    /* exclusive */ {{true,    false, false}},
  }};
  // clang-format on
  return table.at(std::to_underlying(first)).at(std::to_underlying(second));
}

}  // namespace fieldlock
