#include "common/base/free_memory.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#pragma weak mallctl

namespace fieldlock {

void release_free_memory() {
  if (&mallctl != nullptr)
    mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace fieldlock
