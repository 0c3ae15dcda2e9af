#pragma once

#include <cstddef>

namespace fieldlock {

struct HolderOptions {
  std::size_t max_cached_value_count = 262'144;
  /// Pairs of a key and a client. At this count, the least recently used cached values are evicted.
  std::size_t max_client_grant_count = 4'194'304;
  /// After this many revokes, further recalls wait for the next iteration of the event loop.
  std::size_t max_slice_revoke_count = 512;
};

}  // namespace fieldlock
