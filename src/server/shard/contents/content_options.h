#pragma once

#include <cstddef>

#include "common/base/clock.h"

namespace fieldlock {

/// Bounds and timeouts of an authority's work on file contents.
struct ContentOptions {
  /// While a pack is being written, the next one starts no sooner than this after it, nor than the recent
  /// latency of a PUT. So a saturated store gets larger packs, and not more.
  Duration pack_interval = 20ms;
  std::size_t max_concurrent_pack_count = 4;
  std::size_t max_pack_bytes = std::size_t{4} << 20U;
  /// A PUT that takes this long, and 3 times the recent latency, is repeated once, under another name.
  Duration hedge_delay = 200ms;
  /// Of the publications that wait for the store. Further ones are refused, and their clients resend them.
  std::size_t max_waiting_bytes = std::size_t{16} << 20U;
  std::size_t max_waiting_count = 4096;
  /// The time that a holder which answers its recall has to release, while the store and the shard work.
  Duration release_timeout = 30s;
  /// Of a nameless file whose client may be cut off.
  Duration max_retention = 1h;
};

}  // namespace fieldlock
