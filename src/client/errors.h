#pragma once

#include <expected>
#include <string>
#include <utility>

#include "fieldlock/client.h"

namespace fieldlock::client {

template <class Value>
using OrStatus = std::expected<Value, Status>;

inline std::unexpected<Error> make_error(Status status, std::string message = {}) {
  return std::unexpected(Error{.status = status, .message = std::move(message)});
}

/// Returns the error of a call that sent no message.
inline std::unexpected<Error> make_local_error(Status status, std::string message = {}) {
  return std::unexpected(Error{.status = status, .is_cached = true, .message = std::move(message)});
}

}  // namespace fieldlock::client
