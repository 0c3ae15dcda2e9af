#pragma once

#include <source_location>
#include <string_view>

namespace fieldlock {

/// Prints `message` with `location` and aborts.
[[noreturn]] void abort_with_message(std::string_view message,
                                     std::source_location location = std::source_location::current());

/// Aborts, in release builds too, unless `condition` holds. `invariant` states what was expected.
inline void check(bool condition, std::string_view invariant,
                  std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]]
    abort_with_message(invariant, location);
}

}  // namespace fieldlock
