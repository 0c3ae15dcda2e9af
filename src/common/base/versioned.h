#pragma once

// Fields and variant alternatives that only later versions of an encoding have.
// docs/design/versions.md has the rules.

#include <cstdint>

namespace fieldlock {

/// Selects every field and alternative that this build has.
inline constexpr std::uint32_t latest_version = UINT32_MAX;

/// What an earlier version does with a value that is not the default.
enum class Omission : std::uint8_t {
  aborts,  ///< The sender must check the version before it sets the field.
  drops,   ///< The receiver works correctly without it.
};

/// A field of a message that encodings have from `Version` on. Earlier ones decode to the default.
template <std::uint32_t Version, class Value, Omission Policy = Omission::aborts>
struct Versioned {
  static constexpr std::uint32_t field_version = Version;
  static constexpr Omission omission = Policy;

  Value value{};
  bool operator==(const Versioned&) const = default;
};

template <class Value>
concept IsVersionedField = requires { Value::field_version; };

/// Returns the `introduced_version` of a variant's alternative, or 0 if it declares none.
template <class Alternative>
constexpr std::uint32_t get_introduced_version() {
  if constexpr (requires { Alternative::introduced_version; }) {
    return Alternative::introduced_version;
  } else {
    return 0;
  }
}

}  // namespace fieldlock
