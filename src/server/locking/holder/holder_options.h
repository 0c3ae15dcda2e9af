#pragma once

#include <cstddef>

namespace fieldlock {

struct HolderOptions {
  std::size_t max_cached_value_count = 262'144;
  /// Pairs of a key and a client. At this count, the least recently used cached values are evicted.
  std::size_t max_client_grant_count = 4'194'304;
  /// A key with so few client grants is revoked at once, and not in the work queue behind a storm.
  std::size_t max_immediate_holder_count = 4;
};

}  // namespace fieldlock
