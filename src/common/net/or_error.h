#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <expected>
#include <string>
#include <system_error>

namespace fieldlock {

/// A value, or an error message for people.
template <class Value = void>
using OrError = std::expected<Value, std::string>;

template <class... Arguments>
[[nodiscard]] std::unexpected<std::string> make_failure(fmt::format_string<Arguments...> format,
                                                        Arguments&&... arguments) {
  return std::unexpected(fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline std::string describe_errno(int error_number = errno) {
  return std::generic_category().message(error_number);
}

}  // namespace fieldlock
