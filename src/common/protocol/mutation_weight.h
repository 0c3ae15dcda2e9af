#pragma once

#include <cstddef>

#include "common/protocol/mutation.h"

namespace fieldlock {

/// A call counts as one more for this many bytes, so each limit on waiting calls also bounds their memory.
inline constexpr std::size_t bytes_per_call = 1024;

/// Omits the names, of which a mutation has two at most. They are together below bytes_per_call.
[[nodiscard]] std::size_t count_variable_bytes(const Mutation& mutation);

[[nodiscard]] inline std::size_t get_mutation_weight(const Mutation& mutation) {
  return 1 + (count_variable_bytes(mutation) / bytes_per_call);
}

}  // namespace fieldlock
