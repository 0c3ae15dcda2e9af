#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/base/ids.h"

namespace fieldlock {

/// Distinct servers, from an origin to a destination.
using ServerPath = std::vector<ServerId>;

/// A source-routed frame. It has no sequence number, and each server of `path` forwards it at once.
struct DetourFrame {
  enum class Kind : std::uint8_t {
    data,    ///< Carries `payload`.
    probe,   ///< The destination returns an `answer` on the reverse path.
    search,  ///< A probe whose last relay may extend the path.
    answer,
    timed_probe,  ///< The destination returns its `payload` in a `timed_answer` on the reverse path.
    timed_answer,
    last = timed_answer,
  };

  Incarnation marker{};  ///< Zero. Every other frame starts with its sender's incarnation.
  Kind kind{};
  ServerPath path;
  std::uint8_t random_step_count = 0;  ///< How many more random relays a search may add.
  std::string_view payload;            ///< A complete frame of the mesh, or the time of a probe.
};

}  // namespace fieldlock
