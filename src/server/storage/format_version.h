#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <string>

namespace fieldlock {

/// A build writes `current_version` and reads every version from 1 up to it. Returns the error message for
/// any other `version`.
inline std::optional<std::string> find_format_version_error(std::uint64_t version,
                                                            std::uint64_t current_version) {
  if (version >= 1 && version <= current_version) return std::nullopt;
  return fmt::format("format version {}, but this build reads versions 1 to {}", version, current_version);
}

}  // namespace fieldlock
