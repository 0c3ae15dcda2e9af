#pragma once

#include <cstddef>
#include <cstdint>

namespace fieldlock {

/// Bounds of one shard's stored results. A request epoch lasts about a second.
struct ResultOptions {
  /// A client's results expire after this many epochs without a mutation on the shard.
  std::uint32_t retention_epoch_count = 900;
  /// Above this many rows, the shard evicts the results of idle clients that exceed an equal share. At twice
  /// as many, it refuses the mutations of all clients that exceed it.
  std::size_t max_row_count = 524'288;
  /// A client is idle after this many epochs without a mutation on the shard.
  std::uint32_t min_idle_epoch_count = 3;
  /// At this many results of one client, each new one evicts the oldest.
  std::size_t max_client_row_count = 131'072;
};

}  // namespace fieldlock
