#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/base/clock.h"

namespace fieldlock {

struct CollectionOptions {
  /// Between a shard's passes over its pending work, and between the heartbeats of a cluster. It must be well
  /// below adoption_silence.
  Duration pass_interval = 10s;
  Duration sweep_interval = std::chrono::days{7};
  /// Bounds what one shard reads from the store for relocations. Each object counts as at least 256 KiB.
  std::uint64_t relocation_bytes_per_second = std::uint64_t{1} << 20U;
  /// Of one shard.
  std::size_t max_concurrent_deletion_count = 32;
  /// Identifies the server's data directory. A copy of its files has another value.
  std::uint64_t server_location = 0;
};

}  // namespace fieldlock
