#pragma once

#include <expected>
#include <type_traits>
#include <utility>

namespace fieldlock {

/// std::expected::transform, which libstdc++ 12 lacks.
template <class Value, class Error, class Function>
auto transform_value(std::expected<Value, Error> result, Function function) {
  const auto invoke_function = [&] {
    if constexpr (std::is_void_v<Value>) {
      return function();
    } else {
      return function(std::move(*result));
    }
  };
  using Transformed = std::expected<decltype(invoke_function()), Error>;
  if (!result) return Transformed{std::unexpect, std::move(result.error())};
  if constexpr (std::is_void_v<typename Transformed::value_type>) {
    invoke_function();
    return Transformed{};
  } else {
    return Transformed{std::in_place, invoke_function()};
  }
}

}  // namespace fieldlock
