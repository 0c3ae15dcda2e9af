#pragma once

// The state machine of a scatter lock: the statistics of a directory. Fragments update their counters in
// every state. An operation that must stop them (rmdir, setting the directory's times) instead holds the lock
// of each part exclusively, in the lock tables of the contributing shards.

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {

enum class ScatterLockState : std::uint8_t {
  scattered,
  gathering,
  gathering_with_readers,  ///< Readers arrived after the gather started, and wait for the next one.
};

/// `gather_finished` also occurs when the latest gather has run for so long that the next one may overlap it.
enum class ScatterLockEvent : std::uint8_t { reader_arrived, gather_finished };

struct ScatterLockTransition {
  ScatterLockState next = ScatterLockState::scattered;
  bool starts_gather = false;
};

inline ScatterLockTransition get_transition(ScatterLockState state, ScatterLockEvent event) {
  using enum ScatterLockState;
  using Row = std::array<std::optional<ScatterLockTransition>, 2>;
  // clang-format off
  static constexpr std::array<Row, 3> table{{
    //                             reader_arrived                     gather_finished
    /* scattered              */ {{{{gathering, true}},               std::nullopt}},
    /* gathering              */ {{{{gathering_with_readers, false}}, {{scattered, false}}}},
    /* gathering_with_readers */ {{{{gathering_with_readers, false}}, {{gathering, true}}}},
  }};
  // clang-format on
  const auto transition = table.at(std::to_underlying(state)).at(std::to_underlying(event));
  if (!transition) abort_with_message("a scatter lock receives only the events that its state permits");
  return *transition;
}

}  // namespace fieldlock
