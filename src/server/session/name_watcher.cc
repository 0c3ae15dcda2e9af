#include "server/session/name_watcher.h"

#include <absl/cleanup/cleanup.h>

namespace fieldlock {

Task<> NameWatcher::wait_for_change(std::vector<ShardWatch> names, TimePoint deadline) {
  context_.counters.record("session.name_waits");
  const std::uint64_t waiter_id = ++last_waiter_id_;
  const Future<> change{context_.scheduler};
  const Timer timer{context_.scheduler, deadline, [change] { change.set(); }};
  for (const ShardWatch& name : names) add_waiter(name, waiter_id, change);
  const absl::Cleanup remove_waiters = [&] {
    for (const ShardWatch& name : names) remove_waiter(name, waiter_id);
  };
  co_await change;
}

// An authority answers a ShardWatch at once if the name has changed before, so a waiter can join at any time.
void NameWatcher::add_waiter(const ShardWatch& name, std::uint64_t waiter_id, const Future<>& change) {
  const auto [watch, is_new] = watches_.try_emplace(name);
  watch->second.waiters.emplace(waiter_id, change);
  if (!is_new) return;
  context_.counters.record("session.name_watches");
  const NameAddress address{name.directory,
                            hash_name(context_.cluster_map.name_hash_seed, name.directory, name.name)};
  watch->second.request_id =
      router_.send(address, name, [this, watch](ShardId /*shard*/, const ShardReplyBody& /*body*/) {
        for (const auto& [id, waiter] : watch->second.waiters) waiter.set();
        watches_.erase(watch);
      });
}

void NameWatcher::remove_waiter(const ShardWatch& name, std::uint64_t waiter_id) {
  const auto watch = watches_.find(name);
  if (watch == watches_.end()) return;
  watch->second.waiters.erase(waiter_id);
  if (!watch->second.waiters.empty()) return;
  router_.cancel(watch->second.request_id);
  watches_.erase(watch);
}

}  // namespace fieldlock
