#pragma once

#include <sys/random.h>

#include <cstdint>

#include "common/base/check.h"

namespace fieldlock {

/// Returns 64 bits from the kernel's random generator.
inline std::uint64_t read_random_seed() {
  std::uint64_t seed = 0;
  check(getentropy(&seed, sizeof(seed)) == 0, "getentropy succeeds");
  return seed;
}

}  // namespace fieldlock
