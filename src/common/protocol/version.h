#pragma once

// Each end of a connection announces the version that it sends, and the other end accepts it or refuses the
// connection. docs/guide/upgrades.md has the rules for changing these numbers.

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <string>

namespace fieldlock {

/// The version of the messages that this build sends.
inline constexpr std::uint32_t protocol_version = 5;
/// The range of the versions that this build accepts.
inline constexpr std::uint32_t min_protocol_version = 5;
inline constexpr std::uint32_t max_protocol_version = 5;
static_assert(min_protocol_version <= protocol_version && protocol_version <= max_protocol_version);

/// The error says which end must be upgraded.
[[nodiscard]] inline std::expected<void, std::string> check_protocol_version(std::uint32_t version) {
  if (version >= min_protocol_version && version <= max_protocol_version) return {};
  return std::unexpected(fmt::format(
      "protocol version {} is outside this server's range, {} to {}; upgrade the {}", version,
      min_protocol_version, max_protocol_version, version < min_protocol_version ? "other end" : "server"));
}

}  // namespace fieldlock
