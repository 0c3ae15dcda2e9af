#pragma once

#include <cstdint>
#include <limits>

namespace fieldlock {

enum class DiskState : std::uint8_t {
  normal,
  low,       ///< Further growth would leave no room to compact the whole store.
  critical,  ///< Half of the margin is used too.
  full,      ///< Writes wait for space, or are about to.
  last = full,
};

struct DiskSpace {
  DiskState state = DiskState::normal;
  std::uint64_t available_bytes = std::numeric_limits<std::uint64_t>::max();
  /// What other files can take before the store must compact to keep the disk from becoming low.
  std::uint64_t spare_bytes = std::uint64_t{1} << 40U;
};

}  // namespace fieldlock
