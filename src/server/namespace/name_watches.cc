#include "server/namespace/name_watches.h"

#include <absl/cleanup/cleanup.h>

namespace fieldlock {

Task<> NameWatches::wait_for_change(Scheduler& scheduler, InodeId directory, std::uint64_t name_hash) {
  const auto watch = watches_.emplace(Key{directory, name_hash}, Future<>{scheduler});
  const absl::Cleanup erase_watch = [&] { watches_.erase(watch); };
  co_await watch->second;
}

void NameWatches::notify_range(const Key& first, const Key& last) const {
  for (auto watch = watches_.lower_bound(first); watch != watches_.end() && watch->first <= last; ++watch)
    watch->second.set();
}

}  // namespace fieldlock
