#pragma once

#include <stdexcept>

#include "common/net/or_error.h"
#include "fieldlock/client.h"

namespace fieldlock {

/// Throws std::runtime_error if `result` is an error.
template <class Value>
Value take_value(OrError<Value> result) {
  if (!result) throw std::runtime_error(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

template <class Value>
Value take_value(Result<Value> result) {
  if (!result) {
    throw std::runtime_error(
        fmt::format("{}: {}", get_status_name(result.error().status), result.error().message));
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

}  // namespace fieldlock
