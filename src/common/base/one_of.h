#pragma once

#include <concepts>

namespace fieldlock {

template <class Type, class... Candidates>
concept OneOf = (std::same_as<Type, Candidates> || ...);

}  // namespace fieldlock
