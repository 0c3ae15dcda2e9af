#include "server/locking/issuer/name_reservations.h"

#include <absl/cleanup/cleanup.h>

namespace fieldlock {

Task<> NameReservations::reserve_name(Peer sender, std::uint64_t id, LockKey name) {
  context_.counters.record("shard.name_reserved");
  LockOwner& owner = reservations_.try_emplace({sender, id}, locks_).first->second.owner;
  // A reservation has no timeout while it waits, so it must not outlive a dropped read.
  absl::Cleanup release = [&] { release_name(sender, id); };
  co_await owner.acquire_in_order({name, LockMode::shared}, locks_.get_reader_start_time(name));
  std::move(release).Cancel();
  const auto position = reservations_.find({sender, id});
  if (position == reservations_.end() || position->second.timeout.is_pending()) co_return;
  position->second.timeout = {context_.scheduler, duration_, [this, sender, id] {
                                context_.counters.record("shard.name_reservation_expired");
                                release_name(sender, id);
                              }};
}

}  // namespace fieldlock
