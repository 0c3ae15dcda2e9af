#pragma once

#include <cstdint>

namespace fieldlock {

/// Bounds the subtree that mkdir keeps on one shard. Any further directory goes to a pseudo-random shard.
struct PlacementOptions {
  std::uint32_t max_level_count = 5;        ///< With 1, every directory does.
  std::int64_t max_subdirectory_count = 4;  ///< Of one directory.
};

}  // namespace fieldlock
