#include "server/locking/issuer/explicit_holds.h"

#include <algorithm>

#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

/// Returns how many of the oldest shared `holds` must end before `client` can add one. Holds of dead clients
/// end in no other way while nobody writes. Many end together, so that few lockers wait for a lease.
std::size_t get_excess_hold_count(std::span<const ExplicitHold> holds, ClientId client) {
  constexpr std::size_t excess_count = max_inode_lock_holder_count / 8;
  if (holds.size() < max_inode_lock_holder_count) return 0;
  // A holder usually replaces its hold.
  const bool is_holder = std::ranges::find(holds, client, &ExplicitHold::client) != holds.end();
  return is_holder && holds.size() < max_inode_lock_holder_count + excess_count ? 0 : excess_count;
}

}  // namespace

bool concerns_explicit_locks(const LockRequest& request) {
  return request.intent != LockIntent::none && request.key.get_group() != Groups::none;
}

bool conflicts(const ExplicitHold& hold, ClientId client, const LockRequest& request) {
  return hold.client != client && has_any(hold.groups, request.key.get_group()) &&
         (hold.is_exclusive || request.intent != LockIntent::hold_shared);
}

bool drop_conflicting_holds(std::vector<ExplicitHold>& holds, ClientId client,
                            std::span<const LockRequest> locks) {
  bool has_conflict = false;
  const bool adds_shared_hold =
      std::ranges::find(locks, LockIntent::hold_shared, &LockRequest::intent) != locks.end();
  std::size_t excess_count = adds_shared_hold ? get_excess_hold_count(holds, client) : 0;
  for (ExplicitHold& hold : holds) {
    if (excess_count != 0 && !hold.is_exclusive) {
      --excess_count;
    } else if (std::ranges::none_of(
                   locks, [&](const LockRequest& request) { return conflicts(hold, client, request); })) {
      continue;
    }
    hold.groups = Groups::none;
    has_conflict = true;
  }
  return has_conflict;
}

}  // namespace fieldlock
