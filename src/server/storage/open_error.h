#pragma once

#include <cstdint>
#include <string>

namespace fieldlock {

/// Why a journal or a store could not be opened.
struct OpenError {
  enum class Kind : std::uint8_t {
    io,            ///< Permissions, a full disk, a lock that another process holds. The data may be intact.
    incompatible,  ///< The data has a format version that this build cannot read.
    damaged,       ///< Durable data is corrupt or missing. The replica must be rebuilt from its peers.
  };

  Kind kind = Kind::io;
  std::string message;
};

}  // namespace fieldlock
